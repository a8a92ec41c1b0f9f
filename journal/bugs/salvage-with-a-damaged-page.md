# A copy with a damaged page of a file could keep `recover` from working
Area: Disks and files

- **Showed.** In a unit test only: a folder with one flipped bit, 20 MB into a file, was offered for salvage. By the code, `recover --accept-loss` picks such a copy if its log goes furthest, deletes that node's store
  to make room for it, and fails at the page. It picks it again each time, though other nodes have sound copies.
- **Cause.** Salvage checked only the first 16 MB of files, as a start does. But damage beyond those is just what makes a running replica set its folder aside.
- **Fix.** Salvage reads every page first. A folder with a damaged one counts as nothing usable, so the next best copy is taken.
- **Test.** `files::a_folder_with_a_damaged_page_is_not_offered_for_salvage`, in `image`.
- **Cost.** `recover` waits while a node reads all the files that it has set aside.
