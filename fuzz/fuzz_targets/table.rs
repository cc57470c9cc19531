#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| allback_store::decode_for_fuzzing(bytes));
