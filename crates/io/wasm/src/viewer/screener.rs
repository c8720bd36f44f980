//! What a screener's player may tell the storefront.

use blindcast_keys::{Link, encode_ticket};
use wasm_bindgen::prelude::*;

use super::Viewer;

#[wasm_bindgen]
impl Viewer {
    /// Returns the link's ticket, which has no key, unless the link is a rental's.
    #[wasm_bindgen(js_name = findScreenerTicket)]
    pub fn find_screener_ticket(&self, link: &str) -> Option<String> {
        let ticket = link.parse::<Link>().ok()?.ticket;
        (ticket.get_unverified_rental_ids().is_none() || ticket.is_delegated_screener())
            .then(|| encode_ticket(&ticket))
    }
}
