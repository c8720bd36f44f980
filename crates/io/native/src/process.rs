//! What the commands of all node processes share.

use std::io::{self, Write};

use axum::http::Uri;
use tokio::signal::unix::{SignalKind, signal};
use url::Url;

/// Returns a future that completes when the process receives SIGTERM or SIGINT.
pub fn listen_for_termination() -> io::Result<impl Future<Output = ()>> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}

/// Checks the URL of a router, which serves WebSockets and HTTP at the root of its host.
pub fn parse_router_url(text: &str) -> Result<String, String> {
    parse_origin(text, "router", ["ws", "wss"])
}

/// Checks the URL of a storefront, which serves its pages and its API at the root of its host.
/// Converts an internationalized host name to Punycode.
pub fn parse_storefront_url(text: &str) -> Result<String, String> {
    let converted = Url::parse(text).ok().filter(|_| !text.is_ascii());
    parse_origin(converted.as_ref().map_or(text, Url::as_str), "storefront", ["http", "https"])
}

/// Checks the URL of a range endpoint, and returns it in lowercase and without a final slash.
pub fn parse_range_url(text: &str) -> Result<String, String> {
    let origin = parse_origin(text, "range endpoint", ["https", "http"])?;
    Ok(origin.trim_end_matches('/').to_ascii_lowercase())
}

fn parse_origin(text: &str, role: &str, schemes: [&str; 2]) -> Result<String, String> {
    let uri: Option<Uri> = text.parse().ok().filter(|_| !text.contains([',', '@', '#']));
    let uri = uri.filter(|uri| {
        let has_valid_scheme = uri.scheme_str().is_some_and(|scheme| schemes.contains(&scheme));
        let Some(authority) = uri.authority().filter(|_| has_valid_scheme) else {
            return false;
        };
        let has_valid_port = authority.port_u16().is_some_and(|port| port != 0);
        !authority.host().is_empty() && (has_valid_port || authority == authority.host())
    });
    let cause = match uri {
        Some(uri) if uri.path() == "/" && uri.query().is_none() => return Ok(text.to_owned()),
        Some(_) => format!("a {role} cannot have a path; give it a host name or port of its own"),
        None => {
            format!("expected one {}://HOST[:PORT] or {}://HOST[:PORT]", schemes[0], schemes[1])
        }
    };
    Err(format!("invalid {role} URL {text:?}: {cause}"))
}

/// Ends the process without running the destructors of C libraries. That of AWS-LC frees the random
/// generator, and a thread that still uses it then aborts the process.
pub fn exit_process(status: u8) -> ! {
    io::stdout().flush().ok();
    #[allow(unsafe_code, reason = "`_exit` has no precondition, and no wrapper in `std`")]
    unsafe {
        libc::_exit(status.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_only_router_urls_that_can_work() {
        for url in ["ws://127.0.0.1:7400", "wss://router.example/", "wss://[::1]:443", "ws://[::1]"]
        {
            assert_eq!(parse_router_url(url).as_deref(), Ok(url));
        }
        let paths = ["/films", "/?a=1", "/#a", ",wss://b.example", ":99999", ":0", ":x", " "];
        let others = ["https://a.example", "a.example", "ws://", "ws://:80", "ws://user@a.example"];
        let urls = paths.map(|suffix| format!("wss://a.example{suffix}"));
        for url in urls.iter().map(String::as_str).chain(others) {
            assert!(parse_router_url(url).is_err(), "{url}");
        }
    }
}
