# `cp` out let a program write the operator's other files
Area: Security

- **Showed.** A folder was copied out twice. The first time a name in it was a link to `../.ssh`, and the second time a folder with a file. That file
  landed in `~/.ssh`.
- **Cause.** The archive was unpacked by `tar`, which follows links that stay inside the destination, and nothing checked that its top was the name
  asked for.
- **Fix.** `unpack.rs` takes only members under that name, and only folders, files and symbolic links. It walks by descriptors and through no link. A
  destination that is itself a link is refused unless it ends with `/`, since an earlier copy may have made it. The archive is unpacked as it comes,
  each file replaces the old one only when it is whole, and zeros become holes.
- **Test.** `security::claims::a_programs_links_lead_a_copy_to_none_of_the_operators_files`, and the tests in `unpack.rs`.
- **Cost.** A copy into an existing folder that breaks off now leaves the files that had come. A folder can't be copied over a link. A path that ends
  in `..` or is `.` copies a folder's contents.
- **Tried against it.** Each test in `unpack.rs` fails with the old unpacking. One fails too when links are followed, when the top's name is not checked, and when the destination may be a link.
