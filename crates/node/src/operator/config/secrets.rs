//! What keeps the secrets in a configuration off the network and out of its errors.

use std::net::IpAddr;
use std::path::Path;

use larkspur_text::secret::SecretUrl;
use reqwest::Url;

use super::Config;
use crate::error::InvalidSetting;
use crate::operator::files::parse_secret;

const IN_THE_CLEAR: &str = "has a URL whose password would leave this host in the clear; begin it \
    with https://, or set `http.plaintext = true` if the network is private";

/// Refuses a node's URL that is mistyped, and any whose password anybody on the path could read, unless
/// the operator has allowed that.
pub(super) fn check_urls(config: &Config) -> Result<(), InvalidSetting> {
    let Config { gateway, archive, http, .. } = config;
    let is_http = |url: Url| matches!(url.scheme(), "http" | "https");
    if !gateway
        .nodes
        .iter()
        .all(|url| !url.expose().ends_with(' ') && parse_url(url).is_some_and(is_http))
    {
        let problem = "expected HOST:PORT, or URLs that start with http:// or https://";
        return Err(InvalidSetting::new("gateway.nodes", problem));
    }
    let nodes = gateway.nodes.iter().map(|url| ("gateway.nodes", url));
    let sources = archive.sources.iter().map(|url| ("archive.sources", url));
    let ethereum = gateway.nitro.iter().map(|nitro| ("gateway.nitro.ethereum", &nitro.ethereum));
    let op_stack = gateway.op_stack.iter().flat_map(|stack| {
        [
            ("gateway.op_stack.ethereum", &stack.ethereum),
            ("gateway.op_stack.op_node", &stack.op_node),
        ]
    });
    match nodes.chain(sources).chain(ethereum).chain(op_stack).find(|(_, url)| is_in_the_clear(url))
    {
        Some((key, _)) if !http.plaintext => Err(InvalidSetting::new(key, IN_THE_CLEAR)),
        _ => Ok(()),
    }
}

fn parse_url(url: &SecretUrl) -> Option<Url> {
    let scheme = if url.expose().contains("://") { "" } else { "http://" };
    Url::parse(&format!("{scheme}{}", url.expose())).ok()
}

fn is_in_the_clear(url: &SecretUrl) -> bool {
    parse_url(url).is_some_and(|url| {
        let host = url.host_str().unwrap_or_default();
        let ip = host.trim_matches(['[', ']']).parse::<IpAddr>();
        let is_local = host == "localhost" || ip.is_ok_and(|ip| ip.to_canonical().is_loopback());
        url.scheme() == "http" && url.authority().contains('@') && !is_local
    })
}

/// Whether `file` is no file's name, but a secret that was pasted in its place. The error of
/// reading it would quote that.
pub(super) fn is_pasted_secret(folder: &Path, file: &Path) -> bool {
    file.to_str().and_then(parse_secret).is_some() && !folder.join(file).exists()
}

/// A `message` of serde's without the text that it quotes, which may be a secret in the wrong place.
pub(super) fn without_value(message: &str) -> String {
    let quoting = ["invalid type: string", "invalid value: string", "unknown variant"];
    let start = quoting.into_iter().find(|start| message.starts_with(start));
    match start.zip(message.rsplit_once(", expected ")) {
        Some((start, (_, expected))) => format!("{start}, expected {expected}"),
        None => message.into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(lines: &str) -> Result<Config, String> {
        let required = format!(
            "key_file = 'key'\nchain.jwt_secret_file = 'jwt.hex'\narchive.everything = true\n\
             network = {{ chain = '0x{:064x}', grid = 512, committee = 400, samples = 75 }}",
            0
        );
        Config::parse(&format!("{required}\n{lines}")).map_err(|error| error.to_string())
    }

    #[test]
    fn a_password_leaves_the_host_only_in_tls() {
        let nitro = format!("gateway.nitro = {{ ethereum = 'URL', bridge = '0x{:040x}' }}", 0);
        for setting in ["gateway.nodes = ['URL']", "archive.sources = ['URL']", &nitro] {
            for url in ["http://a:SECRET@192.0.2.1", "a:SECRET@host:1", "HTTP://SECRET@host"] {
                let line = setting.replace("URL", url);
                let error = parse(&line).unwrap_err();
                assert!(error.contains("http.plaintext") && !error.contains("SECRET"), "{error}");
                let allowed = parse(&format!("{line}\nhttp.plaintext = true")).unwrap();
                assert!(!format!("{allowed:?}").contains("SECRET"));
            }
            for url in ["https://a:b@host", "http://host", "http://a:b@[::1]:1", "a:b@localhost"] {
                parse(&setting.replace("URL", url)).unwrap();
            }
        }
    }

    #[test]
    fn a_mistyped_url_is_refused() {
        for url in ["htps://a:SECRET@host", "http://host:1 ", " host:1", "host:port"] {
            let error = parse(&format!("gateway.nodes = ['{url}']")).expect_err(url);
            assert!(error.contains("gateway.nodes") && !error.contains("SECRET"), "{error}");
        }
    }

    #[test]
    fn errors_quote_no_value() {
        for line in [
            "archive.sources = 'http://a:SECRET@host'",
            "gateway.nitro = 'x, expected SECRET'",
            "gateway.clients = ['SECRET']",
            "log.level = 'SECRET'",
        ] {
            let error = parse(line).unwrap_err();
            assert!(error.contains("expected") && !error.contains("SECRET"), "{error}");
        }
    }
}
