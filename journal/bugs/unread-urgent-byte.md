# A close with an urgent byte unread sent no reset
Area: TCP and gateways

- **Showed.** The peer saw an orderly end, where Linux gives `ECONNRESET`.
- **Found by** an independent check of clients, by a model.
- **Cause.** The close asked how much a read would get, and a read passes over that byte.
- **Fix.** It asks whether any byte is queued (`tcp/src/connection/last_words.rs`).
- **Test.** `inet_socket::a_close_with_only_an_urgent_byte_unread_resets`.
- **Cost.** None.
