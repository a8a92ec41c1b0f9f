# A connection that a saving child holds ends late

- **Showed.** A client of Redis closes its side while a child saves 200 MB, and waits 3.5 to 26 s for the server's. On Linux it waits for under 2 s. Requests are answered meanwhile.
- **Cause.** The child has inherited the socket, so the connection ends when the child does, as on Linux. But [the save takes over twice as long](leftovers.md#a-child-that-saves): its file goes to two backups, and the child stands still at each cut.
- **Open.** The FIN must not be sent sooner, since the child may still write. So only a faster save helps, and no way to that has been tried since the figures above.
- **Test.** `open_bugs::a_connection_that_a_saving_child_holds_ends_in_time`. It saw 9.9 s on four busy cores.
- **Cost.** None.
