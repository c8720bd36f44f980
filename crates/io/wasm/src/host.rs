//! The browser objects that `web/driver/links.ts` operates for the driver.

use blindcast_protocol::{Timestamp, time::WallTime};
use wasm_bindgen::prelude::*;

use crate::host_events::ConnectionEvents;

#[wasm_bindgen(typescript_custom_section)]
const HOST_INTERFACE: &str = r#"
/** Sockets, data channels, a clock and a timer. No method calls `ConnectionEvents` synchronously. */
export interface Host {
    attach(events: ConnectionEvents): void;
    /** Reads a monotonic clock that excludes suspension. */
    getTimeMs(): number;
    /** Replaces the timer that calls `handleTimeout`. */
    setTimer(delayMs: number): void;
    setStunServers(addresses: string[]): void;
    connect(connection: number, url: string, protocols: string[]): void;
    /** Describes an offer that uses all `addresses`, and calls `handleProbed` when the first answers. */
    probeStunServers(connection: number, addresses: string[]): void;
    /** Prepares for requests to the range endpoint at `url`. It reports no `handleOpened`. */
    connectRange(connection: number, url: string): void;
    /** Copies `body` into a POST request, whose response goes to `handleResponse`. */
    postRequest(connection: number, request: number, body: Uint8Array<ArrayBuffer>): void;
    abortRequest(connection: number, request: number): void;
    /** Creates a data channel and describes it: as an answer to `offerSdp`, or else as an offer. */
    createChannel(connection: number, offerSdp: string | undefined): void;
    acceptAnswer(connection: number, answerSdp: string): void;
    /** Copies `frame`. Returns false if the connection is full until `handleWritable`. */
    send(connection: number, frame: Uint8Array<ArrayBuffer>): boolean;
    /** Closes the connection after the frames that it was given, and reports nothing more about it. */
    close(connection: number): void;
}
"#;

#[wasm_bindgen]
extern "C" {
    #[wasm_bindgen(typescript_type = "Host")]
    pub type Host;

    #[wasm_bindgen(method)]
    pub(crate) fn attach(this: &Host, events: ConnectionEvents);
    #[wasm_bindgen(method, js_name = getTimeMs)]
    fn get_time_ms(this: &Host) -> f64;
    #[wasm_bindgen(method, js_name = setTimer)]
    pub(crate) fn set_timer(this: &Host, delay_ms: f64);
    #[wasm_bindgen(method, js_name = setStunServers)]
    pub(crate) fn set_stun_servers(this: &Host, addresses: Vec<String>);
    #[wasm_bindgen(method)]
    pub(crate) fn connect(this: &Host, connection: f64, url: &str, protocols: Vec<String>);
    #[wasm_bindgen(method, js_name = probeStunServers)]
    pub(crate) fn probe_stun_servers(this: &Host, connection: f64, addresses: Vec<String>);
    #[wasm_bindgen(method, js_name = connectRange)]
    pub(crate) fn connect_range(this: &Host, connection: f64, url: &str);
    #[wasm_bindgen(method, js_name = postRequest)]
    pub(crate) fn post_request(this: &Host, connection: f64, request: f64, body: &[u8]);
    #[wasm_bindgen(method, js_name = abortRequest)]
    pub(crate) fn abort_request(this: &Host, connection: f64, request: f64);
    #[wasm_bindgen(method, js_name = createChannel)]
    pub(crate) fn create_channel(this: &Host, connection: f64, offer_sdp: Option<String>);
    #[wasm_bindgen(method, js_name = acceptAnswer)]
    pub(crate) fn accept_answer(this: &Host, connection: f64, answer_sdp: &str);
    #[wasm_bindgen(method)]
    pub(crate) fn send(this: &Host, connection: f64, frame: &[u8]) -> bool;
    #[wasm_bindgen(method)]
    pub(crate) fn close(this: &Host, connection: f64);
}

impl Host {
    pub(crate) fn get_time(&self) -> Timestamp {
        Timestamp((self.get_time_ms() * 1000.0) as u64)
    }
}

pub(crate) fn get_wall_time() -> WallTime {
    WallTime((js_sys::Date::now() * 1000.0) as u64)
}

#[wasm_bindgen]
extern "C" {
    #[wasm_bindgen(js_namespace = crypto, js_name = getRandomValues)]
    fn fill_random(bytes: &mut [u8]);
    #[wasm_bindgen(js_name = reportError)]
    fn report_error(error: JsValue);
}

pub(crate) fn generate_random_bytes<const LENGTH: usize>() -> [u8; LENGTH] {
    let mut bytes = [0; LENGTH];
    fill_random(&mut bytes);
    bytes
}

/// Turns a panic into the worker's `error` event, which the page displays.
#[wasm_bindgen(start)]
fn install_panic_hook() {
    std::panic::set_hook(Box::new(|panic| report_error(JsError::new(&panic.to_string()).into())));
}
