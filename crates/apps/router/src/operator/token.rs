//! Bearer tokens for the operator's API: claims signed with the operator's key, in hexadecimal.

use anyhow::{Context, ensure};
use blindcast_format::{PublicKey, Signable, Signed, SigningKey};
use blindcast_protocol::time::WallTime;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Scope {
    /// The dashboard and the metrics.
    Monitor,
    Administer,
}

#[derive(Serialize, Deserialize)]
struct Claims {
    scope: Scope,
    expires: WallTime,
}

impl Signable for Claims {
    const DOMAIN: &'static str = "blindcast v1 operator token";
}

pub(super) fn create_token(operator: &SigningKey, scope: Scope, expires: WallTime) -> String {
    let claims = operator.sign(Claims { scope, expires });
    hex::encode(postcard::to_vec(&claims).expect("claims have an encoding"))
}

/// Also returns the digest by which the token is revoked, which the caller looks up.
pub(crate) fn verify_token(
    token: &str,
    operator: PublicKey,
    now: WallTime,
) -> anyhow::Result<(Scope, [u8; 32])> {
    let signed: Signed<Claims> = (hex::decode(token).ok())
        .and_then(|bytes| postcard::from_bytes(&bytes).ok())
        .context("the operator token is missing or malformed")?;
    ensure!(signed.get_signer() == operator, "the token is not signed by this cluster's operator");
    let claims = signed.verify()?;
    ensure!(now < claims.expires, "the operator token has expired");
    Ok((claims.scope, signed.compute_credential_digest()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_only_unexpired_unaltered_tokens_of_the_operator() {
        let (operator, other) = (SigningKey::from_seed(&[1; 32]), SigningKey::from_seed(&[2; 32]));
        let verify = |token: &str, now| {
            verify_token(token, operator.get_public_key(), WallTime(now))
                .ok()
                .map(|(scope, _)| scope)
        };
        let token = create_token(&operator, Scope::Monitor, WallTime(100));
        assert_eq!(verify(&token, 99), Some(Scope::Monitor));
        assert_eq!(verify(&token, 100), None);
        assert_eq!(verify(&format!("01{}", &token[2..]), 99), None);
        assert_eq!(verify(&create_token(&other, Scope::Monitor, WallTime(100)), 99), None);
        assert_eq!(verify("", 99), None);
    }
}
