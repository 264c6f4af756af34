//! Text forms of status values, shared by the command line and the HTML pages.

/// Formats an objective or a bound with 12 significant digits. Integers stay exact.
pub fn format_objective(value: Option<f64>) -> String {
    match value {
        None => "-".to_owned(),
        Some(value) if value.fract() == 0.0 && value.abs() < 1e16 => format!("{}", value + 0.0),
        Some(value) => {
            let rounded: f64 = format!("{value:.11e}").parse().unwrap_or(value);
            if (1e-4..1e16).contains(&rounded.abs()) {
                rounded.to_string()
            } else {
                format!("{rounded:e}")
            }
        }
    }
}

/// Formats a relative gap as a percentage. A positive gap never shows as zero.
pub fn format_gap(gap: Option<f64>) -> String {
    match gap.map(|gap| 100.0 * gap) {
        None => "-".to_owned(),
        Some(percent) if percent >= 1e4 => ">9999%".to_owned(),
        Some(percent) if percent > 0.0 && percent < 1e-4 => "<0.0001%".to_owned(),
        Some(percent) if percent > 0.0 && percent < 0.1 => format!("{percent:.4}%"),
        Some(percent) => format!("{percent:.2}%"),
    }
}

/// Formats a count with thousands separators.
pub fn format_count(count: impl ToString) -> String {
    let digits = count.to_string();
    let mut text = String::new();
    for (index, digit) in digits.chars().enumerate() {
        if index > 0 && (digits.len() - index).is_multiple_of(3) {
            text.push(',');
        }
        text.push(digit);
    }
    text
}

pub fn format_duration(seconds: f64) -> String {
    let whole_seconds = seconds as u64;
    match whole_seconds {
        0..10 => format!("{seconds:.2} s"),
        10..120 => format!("{seconds:.1} s"),
        120..7200 => format!("{} min {} s", whole_seconds / 60, whole_seconds % 60),
        _ => format!("{} h {} min", whole_seconds / 3600, whole_seconds / 60 % 60),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn objectives_keep_integers_and_drop_rounding_noise() {
        let cases = [
            (9_999_999_999_999.0, "9999999999999"),
            (0.1 + 0.2, "0.3"),
            (-0.0, "0"),
            (1.5e-9, "1.5e-9"),
        ];
        for (value, expected) in cases {
            assert_eq!(format_objective(Some(value)), expected);
        }
    }

    #[test]
    fn positive_gap_is_not_shown_as_zero() {
        assert_eq!(format_gap(Some(0.0)), "0.00%");
        assert_eq!(format_gap(Some(2e-5)), "0.0020%");
        assert_eq!(format_gap(Some(1e-9)), "<0.0001%");
    }

    #[test]
    fn counts_and_durations_are_grouped() {
        assert_eq!(format_count(1_234_567), "1,234,567");
        assert_eq!(format_count(123), "123");
        assert_eq!(format_duration(7265.0), "2 h 1 min");
    }
}
