#![no_main]

libfuzzer_sys::fuzz_target!(|script: &[u8]| {
    allback_sim::garbage::pester_server(script);
});
