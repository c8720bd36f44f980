//! `blindcast member`.

use std::time::Duration;

use anyhow::{Context, ensure};
use blindcast_catalog::{Command, MAX_TEXT_LENGTH};
use blindcast_format::PublicKey;
use blindcast_native::{get_wall_time, parse_storefront_url};
use blindcast_protocol::invitation::InvitationLink;
use bytesize::ByteSize;
use serde_json::json;

use super::report::{Report, join_lines};
use crate::{OperatorClient, operator::MemberEntry};

/// About 100 feature films.
const DEFAULT_QUOTA: ByteSize = ByteSize::gb(500);

#[derive(clap::Subcommand)]
pub enum MemberCommand {
    /// Enroll an owner, or change a member's name or quota
    Add {
        /// The public key that the owner's `keygen` printed, with its checksum
        key: String,
        #[arg(long)]
        name: Option<String>,
        /// Size of one copy of everything that the owner may store [default for a new member: 500GB]
        #[arg(long, value_name = "SIZE")]
        quota: Option<ByteSize>,
    },
    /// Print a link with which one owner joins, in Studio or with `join`
    Invite {
        #[arg(long)]
        name: String,
        /// Size of one copy of everything that the owner may store [default: 500GB]
        #[arg(long, value_name = "SIZE")]
        quota: Option<ByteSize>,
        /// Time until routers refuse the link
        #[arg(long, value_name = "DURATION", default_value = "7d", value_parser = humantime::parse_duration)]
        expires: Duration,
        /// Where Studio is served; without it, the link works only with `join`
        #[arg(long, value_name = "URL", env = "BLINDCAST_STUDIO")]
        studio_url: Option<String>,
        /// The storefront that `join` writes to the client configuration
        #[arg(long, value_name = "URL", env = "BLINDCAST_STOREFRONT", value_parser = parse_storefront_url)]
        storefront_url: Option<String>,
    },
    /// Make routers refuse an invitation; an owner who has joined with it stays a member
    RevokeInvitation {
        /// The link that `member invite` printed
        link: String,
    },
    /// Freeze a member's titles: its links keep playing, and its key can make no new link or change
    Remove {
        #[arg(value_parser = PublicKey::from_checked_text)]
        key: PublicKey,
        /// Also revoke the links and delegations registered this recently, such as since a theft
        #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
        revoke_since: Option<Duration>,
        /// Keep honoring every link that the key signs, unopened links of earlier releases included
        #[arg(long, conflicts_with = "revoke_since")]
        trust_key: bool,
    },
    /// List the members with their usage
    List,
}

fn format_member(MemberEntry { key, member }: &MemberEntry) -> String {
    let used = ByteSize(member.used_bytes).display().si();
    let quota = match member.quota_bytes {
        u64::MAX => "with no limit".to_owned(),
        bytes => format!("of {}", ByteSize(bytes).display().si()),
    };
    let state = if member.is_enrolled { "" } else { " (removed)" };
    format!("{}  {used} {quota}  {:?}{state}", key.to_checked_text(), member.name)
}

impl MemberCommand {
    pub(super) async fn execute(self, client: &OperatorClient) -> anyhow::Result<Report> {
        let members = client.list_members().await?;
        let find_member =
            |key| members.iter().find(|entry| entry.key == key).map(|entry| &entry.member);
        match self {
            Self::Add { key: text, name, quota } => {
                let key = PublicKey::from_checked_text(&text)?;
                let current = find_member(key);
                ensure!(
                    current.is_some() || text.eq_ignore_ascii_case(&key.to_checked_text()),
                    "{key} is not a member and has no checksum, so it may be mistyped: use the whole \
                     key that the owner's `blindcast public-key` or Studio's \"Your key\" shows"
                );
                let mut member = current.cloned().unwrap_or_default();
                member.name = name.unwrap_or(member.name);
                member.quota_bytes = (quota.map(|quota| quota.0))
                    .or(current.map(|member| member.quota_bytes))
                    .unwrap_or(DEFAULT_QUOTA.0);
                member.is_enrolled = true;
                let receipt = client.set_member(key, &member.name, member.quota_bytes).await?;
                let entry = MemberEntry { key, member };
                Ok(Report { text: format_member(&entry), json: json!(entry) }.add_receipt(receipt))
            }
            Self::Invite { name, quota, expires, studio_url, storefront_url } => {
                ensure!(
                    name.len() <= MAX_TEXT_LENGTH,
                    "--name has {} bytes: expected at most {MAX_TEXT_LENGTH}",
                    name.len()
                );
                let quota_bytes = quota.unwrap_or(DEFAULT_QUOTA).0;
                let link = client.create_invitation(name, quota_bytes, expires, storefront_url);
                let text = link.to_url(studio_url.as_deref().unwrap_or("blindcast://join"));
                let expires_at = link.invitation.get_unverified().expiry_s;
                Ok(Report { json: json!({ "link": text, "expires_at": expires_at }), text })
            }
            Self::RevokeInvitation { link } => {
                let invitation = link.parse::<InvitationLink>()?.invitation;
                ensure!(
                    invitation.get_signer() == client.get_public_key(),
                    "the invitation is not from this cluster's operator"
                );
                let digest = invitation.compute_credential_digest();
                let receipt = client.execute(&Command::RevokeToken { digest }).await?;
                let name = &invitation.get_unverified().name;
                let text = format!(
                    "Revoked the invitation of {name:?}. If it has been used, `member list` has that name."
                );
                Ok(Report { text, json: json!({ "name": name }) }.add_receipt(receipt))
            }
            Self::Remove { key, revoke_since, trust_key } => {
                find_member(key).with_context(|| format!("{key} is not a member"))?;
                let command = match revoke_since {
                    Some(period) => {
                        Command::RemoveMemberAndRevoke { key, issued: get_wall_time(), period }
                    }
                    None if trust_key => Command::RemoveMember { key },
                    None => Command::RemoveAndRestrictMember { key, revoked_period: None },
                };
                let receipt = client.execute(&command).await?;
                Ok(Report {
                    text: format!("Removed member {}.", key.to_checked_text()),
                    json: json!({ "key": key }),
                }
                .add_receipt(receipt))
            }
            Self::List => {
                let text = join_lines(members.iter().map(format_member), "No members.");
                Ok(Report { text, json: json!({ "members": members }) })
            }
        }
    }
}
