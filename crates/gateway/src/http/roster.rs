//! The clients that a gateway knows, and what each must show.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, RwLock, RwLockReadGuard};

use aws_lc_rs::constant_time::verify_slices_are_equal;
use aws_lc_rs::digest::{Digest, SHA256, digest};
use serde::Deserialize;

use super::rights::Client;

/// As many characters as 96 random bits take in base64.
const MIN_TOKEN_CHARS: usize = 16;
const MAX_NAME_CHARS: usize = 64;
/// Each request is compared with all of them.
const MAX_TOKENS: usize = 1024;

/// A file of tokens or of clients, which can be read again.
pub struct ClientFile {
    read: Box<dyn Fn() -> Result<Roster, String> + Send + Sync>,
    /// With why the last reading was not taken.
    state: RwLock<(Roster, Option<String>)>,
}

pub(super) struct Roster(Vec<Entry>);

struct Entry {
    client: Arc<Client>,
    /// It must show one of these, if it has a file of them. Only their digests are kept.
    tokens: Option<Vec<Digest>>,
    /// A DNS name that its certificate must have.
    certificate: Option<String>,
}

/// A client, as its file has it.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Written {
    token_file: Option<PathBuf>,
    certificate: Option<String>,
    #[serde(default)]
    pays: Vec<String>,
    #[serde(default)]
    voids: bool,
    #[serde(default)]
    operates: bool,
    #[serde(default)]
    inherits: bool,
}

impl ClientFile {
    /// Each of its tokens has all rights. Fails with the file's name, and what is wrong with it.
    pub fn of_tokens(path: PathBuf) -> Result<ClientFile, String> {
        ClientFile::new(move || read(&path, Roster::of_tokens))
    }

    /// Each of its clients has a name and rights. They can show certificates only if the gateway `asks` for those.
    pub fn of_clients(path: PathBuf, asks: bool) -> Result<ClientFile, String> {
        let folder = path.parent().unwrap_or(&path).to_owned();
        let tokens = move |file: &Path| read(&folder.join(file), tokens_in);
        ClientFile::new(move || read(&path, |text| Roster::of_clients(text, &tokens, asks)))
    }

    fn new(
        read: impl Fn() -> Result<Roster, String> + Send + Sync + 'static,
    ) -> Result<ClientFile, String> {
        Ok(ClientFile { state: RwLock::new((read()?, None)), read: Box::new(read) })
    }

    pub(super) fn reload(&self) {
        let read = (self.read)();
        let state = &mut *self.state.write().expect("nothing panics while it holds the clients");
        match read {
            Ok(roster) => {
                *state = (roster, None);
                tracing::info!("reloaded the clients and their tokens");
            }
            Err(error) => {
                tracing::error!(error, "keeping the old clients and their tokens");
                state.1 = Some(error);
            }
        }
    }

    pub(super) fn with<T>(&self, look: impl FnOnce(&Roster) -> T) -> T {
        look(&self.state().0)
    }

    pub(super) fn trouble(&self) -> Option<String> {
        let why = self.state().1.clone()?;
        Some(format!("the last reload was refused, and the old clients and tokens stay: {why}"))
    }

    fn state(&self) -> RwLockReadGuard<'_, (Roster, Option<String>)> {
        self.state.read().expect("nothing panics while it holds the clients")
    }
}

impl Roster {
    pub fn of_tokens(text: &str) -> Result<Roster, String> {
        let client = Arc::new(Client::with_all_rights());
        Roster::checked(vec![Entry { client, tokens: Some(tokens_in(text)?), certificate: None }])
    }

    pub fn of_clients(
        text: &str,
        tokens: impl Fn(&Path) -> Result<Vec<Digest>, String>,
        has_certificates: bool,
    ) -> Result<Roster, String> {
        // Only the first line, since the rest quotes the file, and that may be one of tokens.
        let first_line = |error: serde_saphyr::Error| {
            error.to_string().lines().next().unwrap_or_default().to_owned()
        };
        let all: BTreeMap<String, Written> = serde_saphyr::from_str(text).map_err(first_line)?;
        let entry = |name: &str, it: Written| {
            let is_plain = |it: u8| it.is_ascii_alphanumeric() || b"._-".contains(&it);
            if !(1..=MAX_NAME_CHARS).contains(&name.len()) || !name.bytes().all(is_plain) {
                return Err(format!(
                    "a name has 1 to {MAX_NAME_CHARS} letters, digits, '.', '_' or '-'"
                ));
            } else if it.token_file.is_none() && it.certificate.is_none() {
                return Err("it needs a token_file, a certificate, or both".to_owned());
            } else if it.certificate.is_some() && !has_certificates {
                return Err("a certificate needs --tls-client-ca".to_owned());
            }
            let Written { token_file, certificate, pays, voids, operates, inherits } = it;
            let pays = pays.iter().map(|it| it.parse()).collect::<Result<_, _>>()?;
            let client = Client { name: Some(name.into()), pays, voids, operates, inherits };
            let tokens = token_file.as_deref().map(&tokens).transpose()?;
            let certificate = certificate.map(|it| it.to_ascii_lowercase());
            Ok(Entry { client: Arc::new(client), tokens, certificate })
        };
        let named =
            |(name, it): (String, _)| entry(&name, it).map_err(|why| format!("{name}: {why}"));
        Roster::checked(all.into_iter().map(named).collect::<Result<_, _>>()?)
    }

    fn checked(entries: Vec<Entry>) -> Result<Roster, String> {
        if entries.is_empty() {
            return Err("it has no client".to_owned());
        } else if entries.iter().map(|it| it.tokens().len().max(1)).sum::<usize>() > MAX_TOKENS {
            return Err(format!("it has over {MAX_TOKENS} tokens and certificates"));
        }
        for (at, one) in entries.iter().enumerate() {
            let is_alike = |other: &&Entry| match one.tokens.is_none() || other.tokens.is_none() {
                true => one.certificate.is_some() && one.certificate == other.certificate,
                false => one.tokens().iter().any(|it| other.has_token(it)),
            };
            if let Some(other) = entries[..at].iter().find(is_alike) {
                let [one, other] =
                    [one, other].map(|it| it.client.name.clone().unwrap_or_default());
                return Err(format!("{other} and {one} have the same token or certificate"));
            }
        }
        Ok(Roster(entries))
    }

    /// The clients that fit a request with this `token`, on a connection whose certificate has these `names`.
    pub fn fitting<'a>(
        &'a self,
        token: Option<&str>,
        names: &'a [String],
    ) -> impl Iterator<Item = &'a Arc<Client>> + use<'a> {
        let shown = token.map(|it| digest(&SHA256, it.as_bytes()));
        let fits = move |it: &&Entry| {
            (it.tokens.is_none() || shown.is_some_and(|shown| it.has_token(&shown)))
                && it.certificate.as_ref().is_none_or(|name| names.contains(name))
        };
        self.0.iter().filter(fits).map(|it| &it.client)
    }
}

impl Entry {
    fn tokens(&self) -> &[Digest] {
        self.tokens.as_deref().unwrap_or_default()
    }

    fn has_token(&self, shown: &Digest) -> bool {
        self.tokens().iter().any(|it| verify_slices_are_equal(shown.as_ref(), it.as_ref()).is_ok())
    }
}

fn read<T>(path: &Path, parse: impl FnOnce(&str) -> Result<T, String>) -> Result<T, String> {
    let text = tessa_config::read_text(path).map_err(|error| error.to_string())?;
    parse(&text).map_err(|why| format!("{}: {why}", path.display()))
}

/// The tokens in a file: one on each line, but for comments, which begin with `#`. Blanks around it do not count.
pub fn token_lines(text: &str) -> impl Iterator<Item = &str> {
    text.lines().map(str::trim).filter(|it| !it.is_empty() && !it.starts_with('#'))
}

/// A file of comments alone admits nobody. To refuse it would leave in force the token that it has commented out.
pub(super) fn tokens_in(text: &str) -> Result<Vec<Digest>, String> {
    let lines = || token_lines(text);
    let is_token =
        |it: &str| it.len() >= MIN_TOKEN_CHARS && it.bytes().all(|byte| byte.is_ascii_graphic());
    if text.trim().is_empty() || !lines().all(is_token) {
        return Err(format!(
            "a token is a line of {MIN_TOKEN_CHARS} or more ASCII characters with no blank; \
             make one with `head -c 24 /dev/urandom | base64`"
        ));
    }
    Ok(lines().map(|it| digest(&SHA256, it.as_bytes())).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A file's one token is its name, padded.
    fn roster(text: &str) -> Result<Roster, String> {
        Roster::of_clients(text, |file| tokens_in(&format!("{:-<16}", file.display())), true)
    }

    #[test]
    fn a_client_must_show_all_that_it_has() {
        let text = "a: {token_file: a}\nb: {certificate: B.example}\nc: {token_file: c, certificate: c.example}";
        let roster = roster(text).unwrap();
        for (token, name, fitting) in [
            ("a", "", "a"),
            ("x", "b.example", "b"),
            ("c", "c.example", "c"),
            ("c", "", ""),
            ("x", "c.example", ""),
            ("a", "b.example", "ab"),
        ] {
            let names = [name.to_owned()];
            let found = roster.fitting(Some(&format!("{token:-<16}")), &names);
            assert_eq!(String::from_iter(found.filter_map(|it| it.name.as_deref())), fitting);
        }
    }

    #[test]
    fn a_comment_is_no_token_and_comments_alone_admit_nobody() {
        let (old, new) = ("old-0123456789abcdef", "new-0123456789abcdef");
        for (rest, admitted) in [(new, 1), ("", 0)] {
            let roster = Roster::of_tokens(&format!("# a note\n #{old}\n{rest}")).unwrap();
            let comment = format!("#{old}");
            let shown = [None, Some(old), Some(&*comment), Some(new)];
            assert_eq!(shown.map(|it| roster.fitting(it, &[]).count()), [0, 0, 0, admitted]);
        }
    }

    #[test]
    fn a_bad_file_is_refused_with_its_cause() {
        for (text, words) in [
            ("{}", "no client"),
            ("a: {pays: []}", "a: it needs a token_file"),
            ("a b: {token_file: a}", "a name has"),
            ("a: {token_file: a, void: true}", "void"),
            ("a: {token_file: a, pays: [BANKDEFF]}", "is no receiver"),
            ("a: {token_file: a}\na: {token_file: b}", "duplicate"),
            ("a: {token_file: a}\nb: {token_file: a}", "a and b have the same"),
            ("a: {certificate: x}\nb: {certificate: X, token_file: b}", "a and b have the same"),
        ] {
            let error = roster(text).err().unwrap();
            assert!(error.contains(words), "{text}: {error}");
        }
        assert!(!roster("a-secret-token-by-mistake").err().unwrap().contains("secret"));
    }
}
