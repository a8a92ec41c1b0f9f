# A host that refused only `pkey_mprotect` ran no program
Area: The kernel and memory

- **Showed.** Under a seccomp filter that allows `pkey_alloc` and refuses `pkey_mprotect`, no sandbox started.
- **Found by** a review of the [key on the kernel's heap](stray-write.md).
- **Cause.** The supervisor tried two of the three calls for itself, before it had the template make them.
- **Fix.** It tries the third too, on an empty range, and goes on without a key if any is refused (`platform/src/keys.rs`).
- **Test.** `strays::a_host_that_refuses_any_call_for_protection_keys_*`, in `sandbox`.
- **Cost.** One call for each sandbox. Such a host is as exposed to stray writes as one without keys.
