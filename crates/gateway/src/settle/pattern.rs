//! Names with wildcards, and the application that each name leads to.

use std::fmt;
use std::str::FromStr;

use tessa_endpoint::Name;

/// `SERVICE@BIC`, in which `*` stands for any service or any BIC.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NamePattern([Option<String>; 2]);

impl FromStr for NamePattern {
    type Err = String;

    fn from_str(text: &str) -> Result<NamePattern, String> {
        let why = || format!("{text:?} is not SERVICE@BIC, in which either may be *");
        let (service, bic) = text.split_once('@').ok_or_else(why)?;
        // A name gives each part its one spelling.
        let or = |part, any| if part == "*" { any } else { part };
        let name = format!("{}@{}", or(service, "any"), or(bic, "BANKDEFF"));
        let [its_service, its_bic] = parts(&name.parse().map_err(|_| why())?);
        Ok(NamePattern([(service != "*").then_some(its_service), (bic != "*").then_some(its_bic)]))
    }
}

impl fmt::Display for NamePattern {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [service, bic] = self.0.each_ref().map(|it| it.as_deref().unwrap_or("*"));
        write!(out, "{service}@{bic}")
    }
}

impl NamePattern {
    pub(crate) fn matches(&self, name: &Name) -> bool {
        self.0.iter().zip(parts(name)).all(|(own, its)| own.as_ref().is_none_or(|own| *own == its))
    }
}

fn parts(name: &Name) -> [String; 2] {
    let text = name.to_string();
    let (service, bic) = text.split_once('@').expect("a name has both parts");
    [service, bic].map(str::to_owned)
}

/// One for each application.
#[derive(Clone, Debug)]
pub(crate) struct Services(pub Vec<Service>);

#[derive(Clone, Debug)]
pub(crate) struct Service {
    /// The names that it takes. With none it takes all other messages.
    pub pattern: Option<NamePattern>,
    /// The most messages that it has open.
    pub slots: usize,
}

impl Services {
    /// The number of the application whose pattern is the closest. A service counts for more than a BIC.
    pub fn choose(&self, name: Option<&Name>) -> Option<usize> {
        let closeness = |pattern: &Option<NamePattern>| match pattern {
            None => Some(None),
            Some(it) => it.matches(name?).then(|| Some(it.0.each_ref().map(Option::is_some))),
        };
        let each = self.0.iter().enumerate();
        each.filter_map(|(at, it)| Some((closeness(&it.pattern)?, at))).max().map(|(_, at)| at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_closest_pattern_takes_a_name_in_any_spelling() {
        let patterns = ["Pay@bankdeffxxx", "pay@*", "*@BANKDEFF"].map(|it| it.parse().ok());
        let service = |pattern| Service { pattern, slots: 1 };
        let mut services = Services(patterns.map(service).into());
        let choose = |services: &Services, name: &str| services.choose(name.parse().ok().as_ref());
        let names = ["pay@BANKDEFF", "pay@BANKFRPP", "ask@BANKDEFF", "ask@BANKFRPP", "no name"];
        assert_eq!(names.map(|it| choose(&services, it)), [Some(0), Some(1), Some(2), None, None]);
        services.0.push(service(None));
        assert_eq!(names.map(|it| choose(&services, it)), [0, 1, 2, 3, 3].map(Some));
        for text in ["pay", "*", "p*@BANKDEFF", "pay@BANK*", "@*"] {
            assert!(text.parse::<NamePattern>().is_err(), "{text}");
        }
    }
}
