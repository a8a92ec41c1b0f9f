# A new image took the place of the operator's own settings
Area: Commands and control

- **Showed.** A service ran with `-e DATA=/data`, which was also its image's default. `update --image` gave it the new image's folder, and clients found an empty database.
- **Found by** an independent check of the operator's tools.
- **Cause.** A setting counted as the image's if it had the image's value. So did the working folder, the user and the arguments.
- **Fix.** What the operator names is struck off the image's defaults in the spec (`ImageDefaults::yield_to`), also when a later image happens to ask for the same.
- **Test.** `what_the_operator_has_named_outlasts_images_*`, in `understudy`.
- **Cost.** None. A spec from before doesn't say what was named, so `update --image` is refused until each setting that it would change is named (`a_new_image_changes_no_setting_unasked_*`).
- **Later.** An independent check of this fix saw the same image restart the service: a named variable moved to the end of the list. It now keeps its place, as with `run`.
- **Later still,** a check of updates, by a model, saw a new image bring back a variable that had been unset. One that the old image had, and the program lacks, now stays out.
  That is forgotten once an image lacks it too, or if it had been named with the image's own value before it was unset.
