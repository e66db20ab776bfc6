//! What a change would do, in plain words, for those who must decide whether to sign it.
//!
//! Names and addresses are other people's text, so they are escaped.

use super::amendment::Change;
use super::entry::GovernanceEntry;
use crate::{AddedParameter, Configuration, Member, Parameters, PublicKey};

impl GovernanceEntry {
    /// One sentence a line. Without the configuration in force, members are known only by their
    /// governance keys, and every parameter is listed.
    pub fn describe(&self, current: Option<&Configuration>) -> Vec<String> {
        match self {
            Self::Amend(it) if it.document.changes.is_empty() => {
                vec!["Withdraw the pending amendment.".into()]
            }
            Self::Amend(it) => {
                it.document.changes.iter().flat_map(|change| change.describe(current)).collect()
            }
            Self::GoWithout(it) => {
                let amendment = it.document.amendment;
                let line = |&key| format!("Do not wait for {}.", name_of(key, current));
                let heading = format!("Let the amendment {amendment} take effect.");
                [heading].into_iter().chain(it.document.members.iter().map(line)).collect()
            }
            Self::ChangeKeys(it) => {
                let mut lines = it.document.applicant.member.describe_change(current);
                if it.document.is_stolen_or_lost {
                    lines.push("Its present validator is stolen or lost.".into());
                }
                lines
            }
            Self::Ready(it) => vec![format!("A validator is ready for {}.", it.subject)],
            Self::Keeps(it) => {
                vec![format!("A validator keeps its pieces of {} cuts.", it.cut_count)]
            }
        }
    }
}

impl Change {
    /// See [`GovernanceEntry::describe`]. Details follow their sentence, indented.
    pub fn describe(&self, current: Option<&Configuration>) -> Vec<String> {
        match self {
            Self::Admit(applicant) => {
                let member = &applicant.member;
                let heading = format!("Admit {}.", member.name.escape_debug());
                let details = member.details().map(|(label, value)| format!("  {label}: {value}"));
                [heading].into_iter().chain(details).collect()
            }
            Self::Remove(member) => vec![format!("Remove {}.", name_of(*member, current))],
            Self::ReplaceGovernanceKey { member, new_key } => {
                vec![format!("Give {} the governance key {new_key}.", name_of(*member, current))]
            }
            Self::AddCurrency { rules, .. } => vec![
                format!("Add the currency {}.", rules.currency),
                format!("  digits after the point: {}", rules.exponent),
                format!("  reserve, in minor units: {}", rules.reserve),
                format!("  issuer: {}", rules.issuer),
                format!("  issuer's recovery key: {}", rules.recovery_key),
            ],
            Self::ResetIssuer { issuer, signing_key, recovery_key } => {
                let issued = current.iter().flat_map(|it| &it.currencies);
                let codes = issued.filter(|it| it.issuer == *issuer);
                let codes: String = codes.map(|it| format!(" ({})", it.currency)).collect();
                vec![
                    format!("Reset the keys of the issuer {issuer}{codes}."),
                    format!("  signing key: {signing_key}"),
                    format!("  recovery key: {recovery_key}"),
                ]
            }
            Self::SetParameters(new) => describe_parameters(new, current.map(|it| &it.parameters)),
            Self::RaiseVersion(version) => {
                vec![format!("Raise the protocol version to {version}.")]
            }
        }
    }
}

impl Member {
    /// How this entry differs from the one that its member has now.
    pub fn describe_change(&self, current: Option<&Configuration>) -> Vec<String> {
        let old = current.and_then(|it| it.member(self.governance_key)).map(Self::details);
        let is_new = |detail: &(_, _)| old.as_ref().is_none_or(|old| !old.contains(detail));
        let details = self.details().into_iter().filter(is_new);
        let heading = format!("Change the entry of {}.", self.name.escape_debug());
        let lines = details.map(|(label, value)| format!("  {label}: {value}"));
        [heading].into_iter().chain(lines).collect()
    }

    fn details(&self) -> [(&'static str, String); 6] {
        [
            ("governance key", self.governance_key.to_string()),
            ("region", self.region.escape_debug().to_string()),
            ("peer address", self.peer_address.escape_debug().to_string()),
            ("client URL", self.client_url.escape_debug().to_string()),
            ("signing key", self.public_key.to_string()),
            ("link key", self.link_key.to_string()),
        ]
    }
}

fn name_of(key: PublicKey, current: Option<&Configuration>) -> String {
    match current.and_then(|it| it.member(key)) {
        Some(member) => format!("{} ({key})", member.name.escape_debug()),
        None => format!("the member {key}"),
    }
}

fn describe_parameters(new: &Parameters, old: Option<&Parameters>) -> Vec<String> {
    let codes = |it: &Parameters| it.added.contains_key(&AddedParameter::CodeAfterMs);
    let warning = (codes(new) && !old.is_some_and(codes)).then(|| {
        "Every member will delete its copy of older history, and keep only pieces. \
         This cannot be undone: see docs/spec/coding.md."
            .into()
    });
    let is_reset = |it: &AddedParameter| {
        !new.added.contains_key(it) && old.is_none_or(|old| old.added.contains_key(it))
    };
    let reset = |it: AddedParameter| {
        let value = match it {
            AddedParameter::CodeAfterMs => "never".into(),
            AddedParameter::MaxSettings => "no limit before protocol version 6".into(),
            _ => it.default_value().to_string(),
        };
        format!("Leave {it} out, so that it has its default: {value}.")
    };
    let powers =
        old.iter().flat_map(|it| it.added.keys().copied()).filter(|it| it.currency().is_some());
    let resets =
        Vec::from_iter(AddedParameter::ALL.into_iter().chain(powers).filter(is_reset).map(reset));
    let (new, old) = (serde_json::json!(new), serde_json::json!(old));
    let line = |(name, value): (&String, _)| match old.get(name) {
        Some(old) => (old != value).then(|| format!("Change {name} from {old} to {value}.")),
        None => Some(format!("Set {name} to {value}.")),
    };
    let lines: Vec<_> = new
        .as_object()
        .into_iter()
        .flatten()
        .filter_map(line)
        .chain(resets)
        .chain(warning)
        .collect();
    if lines.is_empty() { vec!["Keep the parameters as they are.".into()] } else { lines }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_parameter_that_is_left_out_has_its_line() {
        let new = Parameters::for_committee_of(4);
        let old = new.clone().with(AddedParameter::CutIntervalMs, 60_000);
        let line = "Leave cut_interval_ms out, so that it has its default: 480000.".to_owned();
        assert!(describe_parameters(&new, None).contains(&line));
        assert_eq!(describe_parameters(&new, Some(&old)), [line]);
    }
}
