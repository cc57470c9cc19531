#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Some(hello) = allback_net::Hello::decode(bytes) {
        assert_eq!(hello.encode(), bytes);
    }
});
