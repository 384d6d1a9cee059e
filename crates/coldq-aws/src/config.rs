//! Credentials, region and endpoints, from environment variables or the AWS profile files.
//!
//! No other source is consulted. In particular, nothing contacts an instance metadata service.

use std::collections::HashMap;
use std::path::PathBuf;

use aws_credential_types::Credentials;
use http::Uri;

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error(
        "no AWS credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or give the profile `{profile_name}` \
         aws_access_key_id and aws_secret_access_key. For a local cloud, export the variables in its `env` file. \
         For SSO or an assumed role, export the output of `aws configure export-credentials --format env`"
    )]
    MissingCredentials { profile_name: String },

    #[error("incomplete AWS credentials: {missing_name} is not set")]
    IncompleteCredentials { missing_name: &'static str },

    #[error("no AWS region: set AWS_REGION, or give the profile `{profile_name}` a region")]
    MissingRegion { profile_name: String },

    #[error("COLDQ_URL is not set: it is the s3:// location of the catalog and the results")]
    MissingColdqUrl,

    #[error("invalid {name}: {cause}")]
    InvalidValue { name: String, cause: String },

    #[error("cannot read {}: {cause}", path.display())]
    UnreadableFile { path: PathBuf, cause: std::io::Error },
}

#[derive(Debug, Clone)]
pub struct CloudConfig {
    pub(crate) credentials: Credentials,
    pub region: String,
    /// A URL without a trailing `/`. Buckets are addressed by path, so that all of them share one connection pool.
    pub s3_endpoint: String,
    pub lambda_endpoint: String,
    /// `None` for a store outside AWS, which has no AWS accounts.
    pub(crate) sts_endpoint: Option<String>,
    /// A PUT to a bucket whose name starts with this fails unless the caller's account owns the bucket.
    pub owned_bucket_prefix: Option<String>,
}

type VariableLookup<'a> = &'a dyn Fn(&str) -> Option<String>;

impl CloudConfig {
    pub fn from_environment() -> Result<Self, ConfigError> {
        Self::from_variables(&|name| std::env::var(name).ok())
    }

    /// Like `from_environment`, with the variables that `get_variable` returns.
    pub fn from_variables(get_variable: VariableLookup) -> Result<Self, ConfigError> {
        // An env file with CRLF line ends leaves a carriage return in every value.
        let get_variable =
            &|name: &str| get_variable(name).map(|value| value.trim().to_owned()).filter(|value| !value.is_empty());
        let profile_name = get_variable("AWS_PROFILE").unwrap_or_else(|| "default".into());
        let region = get_variable("AWS_REGION").or_else(|| get_variable("AWS_DEFAULT_REGION"));
        let credentials = read_credentials(get_variable)?;
        let profile = match (&credentials, &region) {
            (Some(_), Some(_)) => HashMap::new(),
            _ => read_profile(get_variable, &profile_name)?,
        };
        let get_setting = &|name: &str| profile.get(&name.to_ascii_lowercase()).cloned();
        let Some(credentials) = credentials.map_or_else(|| read_credentials(get_setting), |found| Ok(Some(found)))?
        else {
            return Err(ConfigError::MissingCredentials { profile_name });
        };
        let region = region.or_else(|| get_setting("region")).ok_or(ConfigError::MissingRegion { profile_name })?;
        let resolve_endpoint = |service: &str| {
            let name = format!("AWS_ENDPOINT_URL_{}", service.to_ascii_uppercase());
            let url = get_variable(&name)
                .or_else(|| get_variable("AWS_ENDPOINT_URL"))
                .or_else(|| get_setting("endpoint_url"));
            validate_endpoint(name, &url.unwrap_or_else(|| format!("https://{service}.{region}.amazonaws.com")))
        };
        let s3_endpoint = resolve_endpoint("s3")?;
        let has_sts = s3_endpoint.contains(".amazonaws.") || get_variable("AWS_ENDPOINT_URL_STS").is_some();
        Ok(Self {
            credentials,
            s3_endpoint,
            sts_endpoint: has_sts.then(|| resolve_endpoint("sts")).transpose()?,
            owned_bucket_prefix: None,
            lambda_endpoint: resolve_endpoint("lambda")?,
            region,
        })
    }
}

fn read_credentials(get_value: VariableLookup) -> Result<Option<Credentials>, ConfigError> {
    match (get_value("AWS_ACCESS_KEY_ID"), get_value("AWS_SECRET_ACCESS_KEY")) {
        (None, None) => Ok(None),
        (None, Some(_)) => Err(ConfigError::IncompleteCredentials { missing_name: "AWS_ACCESS_KEY_ID" }),
        (Some(_), None) => Err(ConfigError::IncompleteCredentials { missing_name: "AWS_SECRET_ACCESS_KEY" }),
        (Some(key_id), Some(secret)) => {
            Ok(Some(Credentials::new(key_id, secret, get_value("AWS_SESSION_TOKEN"), None, "coldq")))
        }
    }
}

fn validate_endpoint(name: String, url: &str) -> Result<String, ConfigError> {
    match url.parse::<Uri>() {
        Ok(uri) if matches!(uri.scheme_str(), Some("http" | "https")) => Ok(url.trim_end_matches('/').to_owned()),
        _ => Err(ConfigError::InvalidValue { name, cause: format!("`{url}` is not an http:// or https:// URL") }),
    }
}

/// Returns a profile's settings. Those of the credentials file take precedence over those of the config file.
fn read_profile(get_variable: VariableLookup, profile_name: &str) -> Result<HashMap<String, String>, ConfigError> {
    let config_section = if profile_name == "default" { "default".into() } else { format!("profile {profile_name}") };
    let files =
        [("AWS_CONFIG_FILE", "config", &*config_section), ("AWS_SHARED_CREDENTIALS_FILE", "credentials", profile_name)];
    let mut settings = HashMap::new();
    for (variable_name, file_name, section_name) in files {
        let default_path = || Some(PathBuf::from(get_variable("HOME")?).join(".aws").join(file_name));
        let Some(path) = get_variable(variable_name).map(PathBuf::from).or_else(default_path) else {
            continue;
        };
        match std::fs::read_to_string(&path) {
            Ok(text) => settings.extend(parse_ini_section(&text, section_name)),
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => {}
            Err(cause) => return Err(ConfigError::UnreadableFile { path, cause }),
        }
    }
    Ok(settings)
}

fn parse_ini_section(text: &str, section_name: &str) -> Vec<(String, String)> {
    let mut is_in_section = false;
    let mut settings = Vec::new();
    for line in text.trim_start_matches('\u{feff}').lines().map(str::trim) {
        if let Some((header, _)) = line.strip_prefix('[').and_then(|line| line.split_once(']')) {
            is_in_section = header.split_whitespace().eq(section_name.split_whitespace());
        } else if let Some((name, value)) = line.split_once('=').filter(|_| is_in_section) {
            // None of the settings in use has white space, so what follows it is a comment.
            let value = value.split_whitespace().next();
            settings.extend(value.map(|value| (name.trim().to_ascii_lowercase(), value.to_owned())));
        }
    }
    settings
}

#[cfg(test)]
mod tests {
    use super::*;

    fn load_config(variables: &[(&str, &str)]) -> Result<CloudConfig, ConfigError> {
        let variables: HashMap<_, _> = variables.iter().copied().collect();
        CloudConfig::from_variables(&|name| variables.get(name).map(|value| (*value).to_owned()))
    }

    #[test]
    fn named_profile_is_read_from_files_with_bom_crlf_and_comments() -> anyhow::Result<()> {
        let home = tempfile::tempdir()?;
        std::fs::create_dir(home.path().join(".aws"))?;
        std::fs::write(
            home.path().join(".aws/credentials"),
            "\u{feff}[research]\r\n# aws_access_key_id = OLD\r\naws_access_key_id = KEY # rotated\r\n\
             aws_secret_access_key=a/b=\r\n[default]\r\naws_access_key_id = OTHER\r\n",
        )?;
        std::fs::write(home.path().join(".aws/config"), "[profile research]\nregion = eu-west-1\n")?;

        let config = load_config(&[("HOME", home.path().to_str().unwrap()), ("AWS_PROFILE", "research")])?;

        assert_eq!((config.credentials.access_key_id(), config.credentials.secret_access_key()), ("KEY", "a/b="));
        assert_eq!(config.s3_endpoint, "https://s3.eu-west-1.amazonaws.com");
        assert!(!format!("{config:?}").contains("a/b="));
        Ok(())
    }

    #[test]
    fn missing_and_invalid_settings_are_named() {
        let get_message = |variables: &[(&str, &str)]| load_config(variables).unwrap_err().to_string();
        let keys = [("AWS_ACCESS_KEY_ID", "KEY"), ("AWS_SECRET_ACCESS_KEY", "SECRET")];
        assert!(get_message(&[]).starts_with("no AWS credentials"));
        assert!(get_message(&keys[..1]).contains("AWS_SECRET_ACCESS_KEY is not set"));
        assert!(get_message(&keys).contains("AWS_REGION"));
        let variables = [keys[0], keys[1], ("AWS_REGION", "local"), ("AWS_ENDPOINT_URL_S3", "localhost:9000")];
        assert!(get_message(&variables).starts_with("invalid AWS_ENDPOINT_URL_S3"));
    }
}
