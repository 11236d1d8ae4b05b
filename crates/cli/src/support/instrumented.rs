//! Saves the counters of a build that `scripts/renew-profile` has instrumented. No other build has this file.
//!
//! LLVM saves them at an orderly exit, which a node never makes.

#![expect(unsafe_code, reason = "LLVM's profiling runtime has only a C interface")]

use std::{
    env,
    ffi::{CString, c_char, c_int},
    fs, process, thread,
    time::Duration,
};

const INTERVAL: Duration = Duration::from_secs(1);

unsafe extern "C" {
    fn __llvm_profile_set_filename(name: *const c_char);
    safe fn __llvm_profile_write_file() -> c_int;
}

/// Keeps the latest whole counts in the directory that `QUILLMARK_INSTRUMENT` names.
pub(crate) fn keep_saving() {
    let Ok(directory) = env::var("QUILLMARK_INSTRUMENT") else { return };
    let whole = format!("{directory}/{}.profraw", process::id());
    let partial = format!("{whole}.partial");
    let name = CString::new(partial.clone()).expect("a path has no zero");
    // SAFETY: The runtime copies the name, which ends in a zero.
    unsafe { __llvm_profile_set_filename(name.as_ptr()) };
    thread::spawn(move || {
        loop {
            thread::sleep(INTERVAL);
            assert_eq!(__llvm_profile_write_file(), 0, "the counters cannot be saved");
            fs::rename(&partial, &whole).expect("they have just been saved");
        }
    });
}
