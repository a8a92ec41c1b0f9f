# Nearly every drain dropped datagrams
Area: TCP and gateways

- **Showed.** memcached got 500 requests a second over UDP. Three drains lost 4 to 40 of them.
- **Found by** an independent check of the gateways, by a model.
- **Cause.** Input after the old primary's last cut was undone, and its successor dropped what was passed on before its program ran. Gateways replay only segments.
- **Fix.** A primary that hands over passes on the datagrams since its last cut, and the successor keeps them until its program runs (`replica/src/datagrams.rs`). No epoch has them, so none takes effect twice.
- **Test.** `a_successor_gets_just_the_datagrams_*`, in `replica`.
- **Cost.** A primary keeps each datagram until the next cut, up to 4 MiB. That was not measured.
- **Left as it is.** A crash still loses them, and so does a handover from or to the release.
