//! Classifies the path components that start with `.` or `_`. Tools keep their own files under such names, users keep
//! copies there, and vendors name indexes so, as in `.SPX` and `_NDX`.

/// The words that start the names under which tools keep metadata, uncommitted output and copies.
const AUXILIARY_WORDS: [&str; 29] = [
    "archive",
    "archived",
    "archives",
    "backup",
    "backups",
    "bak",
    "cache",
    "change_data",
    "checkpoint",
    "checkpoints",
    "delta_log",
    "hive",
    "hoodie",
    "impala",
    "ipynb",
    "magic",
    "metadata",
    "old",
    "part",
    "snapshot",
    "snapshots",
    "spark",
    "staging",
    "temp",
    "temporary",
    "tmp",
    "trash",
    "Trash",
    "Trashes",
];
/// In uppercase, these are as likely to name a copy as to be a symbol. So are [`AUXILIARY_WORDS`].
const COPY_WORDS: [&str; 6] = ["copy", "orig", "original", "prev", "previous", "sync"];

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum HiddenName {
    Auxiliary,
    Symbol,
    /// Its files may be data, or copies of data.
    Ambiguous,
}

/// Returns `None` unless `name` starts with `.` or `_`. `_day=1` is a partition.
pub(crate) fn classify_hidden_name(name: &str) -> Option<HiddenName> {
    if !(name.starts_with('.') || name.starts_with('_') && !name.contains('=')) {
        return None;
    }
    let text = name.trim_start_matches(['.', '_']);
    let starts_with_word =
        |word: &&str| text.strip_prefix(word).is_some_and(|rest| !rest.starts_with(char::is_alphabetic));
    let first_word = text.split(|character: char| !character.is_alphabetic()).next().unwrap_or_default();
    let is_known_word = || AUXILIARY_WORDS.iter().chain(&COPY_WORDS).any(|word| word.eq_ignore_ascii_case(first_word));
    // macOS stores the attributes of `NAME` in `._NAME`.
    Some(if name.starts_with("._") || AUXILIARY_WORDS.iter().any(starts_with_word) {
        HiddenName::Auxiliary
    } else if !first_word.is_empty() && first_word.chars().all(char::is_uppercase) && !is_known_word() {
        HiddenName::Symbol
    } else {
        HiddenName::Ambiguous
    })
}
