//! Hands a test's thread to libFuzzer.

use std::cell::Cell;
use std::ffi::{CString, c_char, c_int};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::ptr::NonNull;

type Target<'a> = &'a mut dyn FnMut(&[u8]);

thread_local! {
    static TARGET: Cell<Option<NonNull<()>>> = const { Cell::new(None) };
}

unsafe extern "C" {
    fn LLVMFuzzerRunDriver(
        count: *mut c_int,
        arguments: *mut *mut *mut c_char,
        target: unsafe extern "C" fn(*const u8, usize) -> c_int,
    ) -> c_int;
}

// The library's own entry point is not used, but must be there to link.
libfuzzer_sys::fuzz_target!(|_input: &[u8]| {});

/// `FUZZ_COMMAND` is libFuzzer's command line, one word to a line. It ends with the corpus's folder.
// Lets libFuzzer steer by coverage: seven fuzzers, a quarter of an hour each, found one bug. Off because it
// needs a build with special flags, and time. Run `scripts/fuzz` after a change to a parser. See
// journal/decisions/fuzzing.md.
pub(crate) fn run_if_asked(examples: &[Vec<u8>], mut target: Target) {
    let Ok(command) = std::env::var("FUZZ_COMMAND") else { return };
    if let Some(corpus) = command.lines().last().map(Path::new).filter(|it| it.is_dir()) {
        for (number, example) in examples.iter().enumerate() {
            std::fs::write(corpus.join(format!("example-{number}")), example)
                .expect("the corpus is writable");
        }
    }
    let word = |word| CString::new(word).expect("the environment has no zeros").into_raw();
    let mut words = Vec::from_iter(command.lines().map(word));
    TARGET.set(Some(NonNull::from(&mut target).cast()));
    // SAFETY: the words are that many C strings, and they and the target outlive the call.
    let status =
        unsafe { LLVMFuzzerRunDriver(&mut (words.len() as c_int), &mut words.as_mut_ptr(), run_once) };
    std::process::exit(status);
}

unsafe extern "C" fn run_once(input: *const u8, length: usize) -> c_int {
    let target = TARGET.get().expect("libFuzzer stays on the test's thread");
    // SAFETY: libFuzzer passes that many bytes, and only this function uses the target meanwhile.
    let (target, input) =
        unsafe { (target.cast::<Target>().as_mut(), std::slice::from_raw_parts(input, length)) };
    // libFuzzer saves the input when the process aborts.
    catch_unwind(AssertUnwindSafe(|| target(input))).map_or_else(|_| std::process::abort(), |()| 0)
}
