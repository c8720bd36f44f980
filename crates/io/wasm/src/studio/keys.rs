//! The root secret, which the page passes between its workers as the recovery code.

use blindcast_keys::{ProtectedSecret, RootSecret};
use blindcast_protocol::invitation::InvitationLink;
use tsify::{Ts, Tsify};
use wasm_bindgen::prelude::*;

use super::{error::StudioResult, views::InvitationView};
use crate::host::generate_random_bytes;

#[wasm_bindgen(js_name = generateRecoveryCode)]
pub fn generate_recovery_code() -> String {
    RootSecret::from_bytes(generate_random_bytes()).to_recovery_code().to_string()
}

#[wasm_bindgen(js_name = protectKey)]
pub fn protect_key(recovery_code: &str, passphrase: &str) -> StudioResult<String> {
    let secret = RootSecret::from_recovery_code(recovery_code)?;
    Ok(ProtectedSecret::encrypt(&secret, passphrase, generate_random_bytes())?.0)
}

/// Returns the recovery code.
#[wasm_bindgen(js_name = unlockKey)]
pub fn unlock_key(protected_key: String, passphrase: &str) -> StudioResult<String> {
    Ok(ProtectedSecret(protected_key).decrypt(passphrase)?.to_recovery_code().to_string())
}

#[wasm_bindgen(js_name = readInvitation)]
pub fn read_invitation(link: &str) -> StudioResult<Ts<InvitationView>> {
    let invitation = link.parse::<InvitationLink>()?.invitation.get_unverified().clone();
    Ok(InvitationView { name: invitation.name, quota_bytes: invitation.quota_bytes as f64 }
        .into_ts()?)
}
