# A sound PostgreSQL was killed as unhealthy while one query waited for a lock
Area: Commands and control

Found by an independent check of real programs, by a model.

- **Showed.** With `--on-unhealthy restart` and no check, a client waited for a row's lock with its next query already sent, as any driver's batch does. After 25 s the server was restarted, and lost its transactions and an unlogged table.
- **Cause.** One connection with a few unread bytes counted as neglect, though the program was at work on that client's last request.
- **Fix.** While the program takes new clients, bytes on a connection that it has read from count only if several clients have such, and it waits for no client's bytes.
- **Test.** `neglect::tests::only_what_no_sound_server_does_is_neglect`, in `kernel`.
- **Cost.** A hung worker behind a living acceptor is not noticed while it has a single client that never reconnects.
- **Left.** Two long queries with another behind each, and no idle connection, still look like a hang. So do two clients that leave while they wait for a lock. Only a check tells those apart.
