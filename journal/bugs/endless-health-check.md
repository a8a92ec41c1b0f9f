# An image's health check had no bound on its length
Area: Security

- **Found by** an independent check of the guards, by a model.
- **Showed.** A service whose image had a `HEALTHCHECK` of 3 MB had no verdict after 10 s, and no reason for that.
- **Cause.** Only an operator's check was held to 2,048 bytes.
- **Fix.** An image with a longer one is refused when it is read. To leave its check out would have a rollout pass without it.
- **Test.** `an_images_check_is_no_longer_*`, in `sandbox`.
- **Cost.** Such an image needs its check in a script, even if `--health` would replace that. Services that run one already go on.
