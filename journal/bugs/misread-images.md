# Images were misread, and ordinary ones refused
Area: Commands and control

- **Showed.** With images made for the purpose, and a mock registry. Silently wrong: of two tags the first ran, `amd64/v4` ran if it was listed first, a write through one hard link was not seen through the other,
  and `StopSignal`, `Volumes`, `HOME` and supplementary groups were ignored. Refused: a gzipped archive, `docker save` before version 25, one name in Latin-1, a credential helper, and one 503.
  `apply` unpacked an image again for each line that differed from the one before in anything.
- **Cause.** The reader was written against our own test images, and not against the specification.
- **Fix.** In `sandbox/src/base/oci` and `understudy/src/images`.
  - A tag is named as `PATH:TAG`. Without one, it is the only image or `latest`, and otherwise the command is refused with the tags. Layouts and registries share one rule for variants: the lowest wins.
  - The kernel joins the names of a hard link at the first start, and those that an update has just put in (`kernel/src/fs/update/hard_links.rs`). I first did it at every start, which joined a copy that `cp` had brought.
  - A whiteout follows no link that its own layer replaces. An update parts names that are no longer linked, and looks up a `--user` again in the new image. An independent check by a model found these three and the last.
  - `HOME`, groups and volumes are kept with the image's defaults, and not in `env` or the list of files. There they would have made every running service differ from its own line, and the first `apply` after the upgrade would have asked to restart them all.
    For the same reason the links follow the old list of files in its blob. A running service gets the first three at its next restart after an update, and links with its next image.
  - A byte that is not UTF-8 is written as a private-use character (`model/src/path_text.rs`).
- **Test.** `images::*`, in `sandbox` and in `cluster`.
- **Cost.** A packed archive is unpacked to a temporary file first. Each name of a hard link is in the kernel's tree from the start, at about 200 bytes. A registry that stays busy fails after 7 s, and not at once.
  Reading 20 lines with one image and a variable each takes 14 ms, against 12 ms if they are alike.
- **Weighed, and not built.** Paths as bytes in every spec and change: overrides, messages and JSON all want text. A table from an image's inode numbers to ours, to join links when they are first named: that is new saved state, and `st_nlink` would be wrong until then.
- **Left.** File capabilities and other extended attributes are ignored. To refuse them would refuse every image with a `ping`, and any user may listen on any port. A helper's identity token is sent as a password, which not every registry takes. `--copy` still refuses a name that is not UTF-8, and a machine's system files still have no hard links.
- **Checked independently.** Another model made images by hand, and found four faults. An opaque whiteout in a folder that replaced a link emptied the link's target. Hard links stayed joined after an update to an image that had them apart,
  and a restart joined a name again that `cp` had replaced with the same bytes. A `--user` kept the old image's `HOME` and groups through an update. Volumes, and a copy over one of two linked names, were right.
- **Later.** An image's FIFOs are made at each start, as its volumes are. Names that share a file within one `--copy` are joined as an image's are.
  Tests: `images::fifos_are_there_*` and `hard_links_in_a_copy_*`. A service with an image and such a copy differs from its line once, so the next `apply` asks to restart it.
