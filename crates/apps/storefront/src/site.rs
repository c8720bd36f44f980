//! The cooperative's name, appearance and links, which every page shows.

use std::path::PathBuf;

use reqwest::Url;
use serde_json::{Value, json};

#[derive(Default, clap::Args)]
pub(crate) struct SiteOptions {
    /// Name in the header and title of every page
    #[arg(long, value_name = "NAME", env = "BLINDCAST_SITE_NAME", default_value = "Blindcast")]
    pub(crate) site_name: String,
    /// Public directory with a style.css that every page loads, and with its images
    #[arg(long, value_name = "DIR", env = "BLINDCAST_BRANDING_DIR")]
    pub(crate) branding_dir: Option<PathBuf>,
    /// Page of the terms of sale, which the footer links
    #[arg(long, value_name = "URL", env = "BLINDCAST_TERMS_URL", value_parser = parse_link)]
    terms_url: Option<Url>,
    /// Page of the privacy policy, which the footer links
    #[arg(long, value_name = "URL", env = "BLINDCAST_PRIVACY_URL", value_parser = parse_link)]
    privacy_url: Option<Url>,
    /// Page or mailto: address of the viewers' support, which the footer links
    #[arg(long, value_name = "URL", env = "BLINDCAST_SUPPORT_URL", value_parser = parse_link)]
    support_url: Option<Url>,
    /// Page to which fans are invited to volunteer [default: that of the first router]
    #[arg(long, value_name = "URL", env = "BLINDCAST_VOLUNTEER_URL", value_parser = parse_link)]
    volunteer_url: Option<Url>,
}

fn parse_link(text: &str) -> Result<Url, &'static str> {
    let url = Url::parse(text).ok();
    url.filter(|url| matches!(url.scheme(), "https" | "http" | "mailto"))
        .ok_or("expected a URL that starts with https://, http:// or mailto:")
}

impl SiteOptions {
    /// Returns the reply of `/api/branding`.
    pub(crate) fn describe_site(&self, router_urls: &[String]) -> Value {
        // A browser keeps its packs by origin, so every invitation names the same router.
        let router_page = router_urls.first().and_then(|url| {
            Url::parse(&format!("http{}", url.strip_prefix("ws")?)).ok()?.join("/").ok()
        });
        json!({
            "site_name": self.site_name,
            "stylesheet_url": self.branding_dir.as_ref().map(|_| "/branding/style.css"),
            "terms_url": self.terms_url.as_ref().map(Url::as_str),
            "privacy_url": self.privacy_url.as_ref().map(Url::as_str),
            "support_url": self.support_url.as_ref().map(Url::as_str),
            "volunteer_url": self.volunteer_url.clone().or(router_page).map(String::from),
        })
    }
}
