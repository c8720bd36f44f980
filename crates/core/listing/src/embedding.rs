//! The sites that may show a title's player in a frame.

/// They all become sources in one `Content-Security-Policy` header.
const MAX_RACED_COUNT: usize = 20;
const MAX_SITE_LENGTH: usize = 100;

/// Accepts `*`, or an origin whose host may start with `*.`, without any other syntax of a policy.
fn is_site(site: &str) -> bool {
    let Some(("http" | "https", authority)) = site.split_once("://") else { return site == "*" };
    let (host, port) = authority.split_once(':').unwrap_or((authority, "443"));
    let is_label = |label: &str| {
        !label.is_empty() && label.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-')
    };
    site.len() <= MAX_SITE_LENGTH
        && host.strip_prefix("*.").unwrap_or(host).split('.').all(is_label)
        && is_label(port)
        && port.parse::<u16>().is_ok()
}

/// Parses sites that commas or spaces separate. `none` is the empty list.
pub(crate) fn parse_sites(text: &str) -> Vec<String> {
    let sites = text.split(|letter: char| letter == ',' || letter.is_whitespace());
    let sites = sites.filter(|site| !matches!(*site, "" | "none"));
    sites.map(|site| site.trim_end_matches('/').to_ascii_lowercase()).collect()
}

pub(crate) fn check_sites(sites: &[String]) -> Result<(), String> {
    if sites.len() > MAX_RACED_COUNT {
        return Err(format!(
            "{} sites may embed it: expected at most {MAX_RACED_COUNT}",
            sites.len()
        ));
    }
    match sites.iter().find(|site| !is_site(site)) {
        Some(site) => Err(format!(
            "invalid site {site:?}: expected an origin without a path, such as https://example.org \
             or https://*.example.org, or * for every site"
        )),
        None => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_only_origins() {
        let sites = parse_sites("https://Blog.example/, http://*.a.example:8080\n*");
        assert_eq!(sites, ["https://blog.example", "http://*.a.example:8080", "*"]);
        assert_eq!((check_sites(&sites), parse_sites("none")), (Ok(()), Vec::new()));
        for site in [
            "a.example",
            "https://a.example/page",
            "https://a;script-src",
            "https://*",
            "https://a:+1",
            "'self'",
        ] {
            assert!(check_sites(&parse_sites(site)).unwrap_err().contains(site), "{site}");
        }
    }
}
