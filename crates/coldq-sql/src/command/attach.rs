//! Parses `ATTACH [OR REPLACE] [DATABASE] [IF NOT EXISTS] 'URL' [AS name] [(options)]` and `DETACH`.

use datafusion::common::{Result, plan_err};

use super::{Command, CommandParser, ConflictAction};

#[derive(Debug)]
pub struct Attach {
    pub url: String,
    /// In ASCII lowercase.
    pub name: String,
    pub on_conflict: ConflictAction,
    pub is_read_only: bool,
    pub dataset_version: Option<u64>,
}

impl CommandParser<'_> {
    pub(super) fn parse_attach(&mut self) -> Result<Attach> {
        let replaces = self.accept_words("or replace");
        self.accept_words("database");
        let on_conflict = match replaces {
            true => ConflictAction::Replace,
            false if self.accept_words("if not exists") => ConflictAction::Skip,
            false => ConflictAction::Fail,
        };
        self.accept_words("database");
        let url = self.parse_name()?;
        let name = match self.accept_words("as") {
            true => self.parse_name()?,
            false => url.trim_end_matches('/').rsplit('/').next().unwrap_or_default().to_owned(),
        };
        let (mut is_read_only, mut dataset_version) = (None, None);
        let has_options = self.accept_words("(");
        while has_options && !self.accept_words(")") {
            match self.parse_name()?.to_uppercase().as_str() {
                "READ_ONLY" if is_read_only.is_none() => is_read_only = Some(self.parse_flag()),
                "READ_WRITE" if is_read_only.is_none() => is_read_only = Some(!self.parse_flag()),
                "DATASET_VERSION" if dataset_version.is_none() => dataset_version = Some(self.parse_version_number()?),
                option => {
                    return plan_err!(
                        "ATTACH takes READ_ONLY or READ_WRITE, and DATASET_VERSION, each once, but not {option} here"
                    );
                }
            }
            self.accept_words(",");
        }
        self.expect_end()?;
        if dataset_version.is_some() && is_read_only == Some(false) {
            return plan_err!("a catalog with a DATASET_VERSION is read-only");
        }
        let is_read_only = is_read_only.unwrap_or(dataset_version.is_some());
        Ok(Attach { url, name: name.to_ascii_lowercase(), on_conflict, is_read_only, dataset_version })
    }

    fn parse_version_number(&mut self) -> Result<u64> {
        let number = self.tokens.first().and_then(|next| next.token.to_string().parse().ok());
        let number = number.ok_or_else(|| self.create_error("a version number"))?;
        self.tokens = &self.tokens[1..];
        Ok(number)
    }

    pub(super) fn parse_detach(&mut self) -> Result<Command> {
        self.accept_words("database");
        let may_be_missing = self.accept_words("if exists");
        let name = self.parse_name()?.to_ascii_lowercase();
        self.expect_end().map(|()| Command::Detach { name, may_be_missing })
    }
}
