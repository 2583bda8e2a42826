//! The file that lists a run's machines.

use std::path::Path;

use crate::InputError;
use crate::input::{self, Source};
use crate::plan::{Fleet, USUAL_CORES};

/// The machines of a run.
#[derive(Debug, Default)]
pub struct Machines {
    /// What the plan needs.
    pub(super) fleet: Fleet,
    /// What `ssh` is given to reach each.
    pub(super) logins: Vec<String>,
}

const KEYS: [&str; 4] = ["cores", "speed", "site", "ssh"];

impl Machines {
    /// Reads one machine a line: `[USER@]NAME`, and then any of `cores=`, `speed=`, `site=` and `ssh=`.
    pub fn read(path: &Path) -> Result<Machines, InputError> {
        Machines::parse(&input::read(path)?, Source(&path.to_string_lossy()))
    }

    fn parse(text: &str, source: Source) -> Result<Machines, InputError> {
        let mut machines = Machines::default();
        for (number, line) in (1..).zip(text.lines()) {
            let mut words = line.split_whitespace().take_while(|word| !word.starts_with('#'));
            let Some(login) = words.next() else { continue };
            let at_line = |problem| InputError { line: Some(number), ..source.whole(problem) };
            machines.add(login, words).map_err(at_line)?;
        }
        if machines.logins.is_empty() {
            return Err(source.whole("it lists no machine; write one name or address a line"));
        }
        Ok(machines)
    }

    fn add<'a>(
        &mut self,
        mut login: &'a str,
        settings: impl Iterator<Item = &'a str>,
    ) -> Result<(), String> {
        let name = login.rsplit_once('@').map_or(login, |(_, name)| name);
        if name.is_empty() || name.contains(['=', ',']) {
            return Err(format!(
                "{login:?} is no machine's name; write one name or address a line"
            ));
        }
        if self.fleet.names.iter().any(|known| known == name) {
            return Err(format!("{name} is listed twice"));
        }
        // No site's name has a space in it.
        let (mut cores, mut speed, mut site) = (USUAL_CORES, 1.0, format!("of {name}"));
        for setting in settings {
            let unfit = |wanted| format!("{setting:?} needs {wanted}");
            match setting.split_once('=').filter(|(_, value)| !value.is_empty()) {
                Some(("cores", value)) => {
                    cores = value.parse().map_err(|_| unfit("a whole number"))?
                }
                Some(("speed", value)) => speed = value.parse().map_err(|_| unfit("a number"))?,
                Some(("site", value)) => value.clone_into(&mut site),
                Some(("ssh", value)) => login = value,
                Some((key, _)) => {
                    return Err(format!("there is no setting {key:?}{}", input::likely(key, KEYS)));
                }
                None => {
                    return Err(format!(
                        "{setting:?} is no setting, such as cores=8; write one machine a line"
                    ));
                }
            }
        }
        self.fleet.names.push(name.to_owned());
        self.fleet.cores.push(cores);
        self.fleet.speeds.push(speed);
        self.fleet.sites.push(site);
        self.logins.push(login.to_owned());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_as_windows_saves_it_gives_each_machine_its_settings() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let text =
            "\u{feff}# ours\r\nops@a\tcores=8 # large\r\n\r\n 10.0.0.2 ssh=b site=east speed=0.5";
        std::fs::write(&file, text).unwrap();
        let Machines { fleet, logins } = Machines::read(file.path()).unwrap();
        assert_eq!(
            (logins, fleet.names),
            (vec!["ops@a".into(), "b".into()], vec!["a".into(), "10.0.0.2".into()])
        );
        assert_eq!(
            (fleet.cores, fleet.speeds, &*fleet.sites[1]),
            (vec![8, 4], vec![1.0, 0.5], "east")
        );
    }

    #[test]
    fn a_bad_list_is_refused_with_its_line_and_cause() {
        for (text, words) in [
            ("# none", "f: it lists no machine"),
            ("a\nb core=2", "line 2: there is no setting \"core\"; did you mean `cores`?"),
            ("a cores=many", "needs a whole number"),
            ("a b", "one machine a line"),
            ("a,b", "no machine's name"),
            ("a\nops@a", "a is listed twice"),
        ] {
            let refusal = Machines::parse(text, Source("f")).unwrap_err().to_string();
            assert!(refusal.contains(words), "{refusal}");
        }
    }
}
