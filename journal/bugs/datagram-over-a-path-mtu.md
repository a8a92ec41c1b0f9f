# Datagrams just over a path's MTU never arrived
Area: TCP and gateways

- **Showed.** With 1,280 bytes on the way to a client, answers of 1,260 and 1,300 bytes were always lost. Larger ones, which we split ourselves, came.
- **Found by** an independent check of clients and real servers.
- **Cause.** A whole datagram forbade its splitting, and only TCP heeds the error that then comes back.
- **Fix.** Every datagram has an identification, and may be split.
- **Test.** `calls::a_whole_datagram_may_be_split_on_its_way`, in `tcp`.
- **Cost.** One more copy of each datagram. `IP_MTU_DISCOVER` still changes nothing.
