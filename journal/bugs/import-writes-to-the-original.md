# An imported copy sent its own datagrams to the original
Area: TCP and gateways

- **Showed.** A server passed updates to its own worker, by a UDP socket that was connected to its own address. After `export` and `import`, the original counted the copy's ten updates.
- **Found by** an independent check of the operator's tools, by a model.
- **Cause.** The copy's sockets took its new address, but not as their peer, nor as the sender of what they had queued.
- **Fix.** Both are rewritten too (`Stack::move_to`).
- **Test.** `takeover::datagrams_between_a_programs_own_sockets_*`, in `tcp`.
- **Cost.** None that is known.
