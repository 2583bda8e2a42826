//! A request's query and headers, a message's label, `--deliver-to`, a token, the log's files, and 0.3's.
#![no_main]

const SEEDS: [&str; 7] = [
    "/v1/messages?to=1-ff00:0:110,[::1]:4000/0&timeout=1s500ms&protected\nHost:localhost:80\nIdempotency-Key:k
Content-Type:text/xml\nTransfer-Encoding:identity, chunked\nAuthorization:Bearer 0123456789abcdef",
    "/?to=1-1,10.0.0.1:1/0&timeout=2.5&deadline=2030-01-31T17:30:00.25%2B05:30",
    "http://[::1]:81/in?a=b",
    "/?after=17&from=1-1&outcome=not_sent",
    "\0\x01\0\x40damage",
    "\x01\0\x01a\0\x01b",
    "{\"version\":2,\"inode\":1,\"len\":0}\n{\"id\":\"1\"}\n={\"id\":\"1\"}\n{\"version\":2,\"inode\":1,\"len\":9,\"taken\":60}\n\0",
];

libfuzzer_sys::fuzz_target!(init: tessa_fuzz::seed("gateway", SEEDS), |bytes: &[u8]| {
    tessa_gateway::parse_as_each_input(bytes);
});
