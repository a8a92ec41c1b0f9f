# An operator could remove a service with no line in the audit log
Area: Security

- **Showed.** A `DELETE` whose body looked like a stream of `exec` was not logged. A chunked body hid the subject of any call.
- **Cause.** The body, and how it was framed, decided what was logged, and the caller chooses both.
- **Fix.** Only the path decides. A body that can't be read for the log is refused.
- **Test.** `security::rights::no_body_keeps_a_change_or_its_subject_out_of_the_log`.
- **Cost.** None.
