//! How a user's bytes are shown to a person.

/// Text as it is, and anything that could upset a terminal or a line reader as escapes. A backslash
/// is escaped too, so that no two values look alike.
pub fn shown(bytes: &[u8]) -> String {
    match str::from_utf8(bytes) {
        Ok(text) if !text.contains(char::is_control) => text.replace('\\', r"\\"),
        _ => bytes.escape_ascii().to_string(),
    }
}
