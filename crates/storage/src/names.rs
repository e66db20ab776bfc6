//! The names that a validator uses in its data folder. It changes and removes no file of any other name
//! (W7), since the folder may hold its operator's files too.

/// The ending of a file that is still being written, and means nothing after a restart.
pub(crate) const DRAFT_ENDING: &str = ".draft";

const FIXED: [&str; 7] =
    ["identity", "cuts", "repair", "turn", "admin.netrc", "accepted-loss", "accepted-loss.new"];
const NUMBERED: [&str; 7] =
    ["segment-", "votes-", "checkpoint-", "handover-", "chunk-", "sheet-", "state-"];
/// Drafts whose file has no name yet.
const LABELS: [&str; 2] = ["chunk", "archived-state"];
/// A draft's name may begin with its source.
const SOURCES: [&str; 2] = ["copy-of-", "fetched-"];
/// Every number in a name is padded to at least so many.
const LEAST_DIGITS: usize = 10;

/// Whether a validator may write a file of this name.
pub fn is_own_name(name: &str) -> bool {
    match name.strip_suffix(DRAFT_ENDING) {
        Some(label) => {
            let file = SOURCES.iter().find_map(|it| label.strip_prefix(it)).unwrap_or(label);
            LABELS.contains(&label) || is_final(file)
        }
        None => is_final(name),
    }
}

fn is_final(name: &str) -> bool {
    FIXED.contains(&name) || NUMBERED.iter().any(|prefix| is_numbered(name, prefix))
}

/// Whether `name` is `prefix`, a padded number, and perhaps more numbers or a hash.
pub fn is_numbered(name: &str, prefix: &str) -> bool {
    name.strip_prefix(prefix).is_some_and(|rest| {
        rest.bytes().take_while(u8::is_ascii_digit).count() >= LEAST_DIGITS
            && rest.bytes().all(|it| it.is_ascii_hexdigit() || it == b'-')
    })
}
