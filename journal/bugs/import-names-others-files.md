# An export could name another service's files
Area: Security

- **Showed.** By the code: `import` believed the spec in the file, which a replica wrote, and nodes grant a service the base files that its spec
  names.
- **Cause.** Nothing tied the spec to the files that the export held.
- **Fix.** `import` refuses an export whose spec, or list of files, names one that it doesn't hold.
- **Test.** `an_export_that_names_a_file_which_it_does_not_hold_is_refused`.
- **Cost.** None.
- **Tried against it,** by reading: a hash in the snapshot's own list of files, or in the spec that it holds, and a list of files that names more. A node grants only what the command has uploaded, what the checked spec names, and what is public. No way round was found.
