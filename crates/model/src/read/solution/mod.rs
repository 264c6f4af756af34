//! Solution files of MIPLIB, Gurobi, HiGHS, CPLEX, Xpress, SCIP, CBC and python-mip, and CSV. The
//! content decides the format.

mod table;

use std::{io::Read, path::Path};

use indexmap::IndexMap;
use quick_xml::events::{BytesStart, Event};

use super::{
    error::{ParseError, ParseResult, ReadError, bail},
    lines::{LineReader, check_expansion, open_file, parse_stream},
    text::{check_line_spacing, decode_text, is_invisible, parse_number, quote_text},
};
use crate::{
    NamedSolution,
    named_solution::{NAME_DELIMITERS, NameAssumption},
};

pub fn read_solution(path: impl AsRef<Path>) -> Result<NamedSolution, ReadError> {
    parse_solution(open_file(path.as_ref())?, &path.as_ref().to_string_lossy())
}

/// Reads a solution from a stream. `file_name` appears in messages.
pub fn parse_solution(input: impl Read, file_name: &str) -> Result<NamedSolution, ReadError> {
    parse_stream(input, file_name, |lines| {
        let mut parser = SolutionParser {
            lines,
            file_name,
            line_number: 0,
            assumptions: Vec::new(),
            objective: None,
            omits_zeros: false,
            values: Default::default(),
        };
        parser.parse_file().map_err(|error| error.with_line_number(parser.line_number))?;
        let SolutionParser { objective, omits_zeros, values, assumptions, .. } = parser;
        if objective.is_none() && !omits_zeros && values.is_empty() {
            bail!("the file contains no solution");
        }
        Ok(NamedSolution {
            objective,
            omits_zeros,
            values: values.into_iter().collect(),
            assumptions,
        })
    })
}

/// See [`check_expansion`]. A line with a distinct name takes about 2 compressed bytes.
const LINE_DENSITY_LIMIT: (u64, u64) = (1_000_000, 2);

struct SolutionParser<'a, 'b> {
    lines: &'a mut LineReader<'b>,
    file_name: &'a str,
    /// The line being interpreted. `lines` may have read further.
    line_number: u64,
    assumptions: Vec<NameAssumption>,
    objective: Option<f64>,
    omits_zeros: bool,
    values: IndexMap<String, f64, foldhash::fast::RandomState>,
}

struct Line {
    number: u64,
    text: String,
}

/// Splits `NAME VALUE`, `NAME = VALUE` or SCIP's `NAME VALUE (obj:COST)`.
fn split_entry(line: &str) -> ParseResult<(&str, &str)> {
    let entry = line.rsplit_once("(obj:").map_or(line, |(entry, _)| entry).trim_end();
    let (name, value) = split_last_word(entry)?;
    let assigned_name = name.strip_suffix('=').filter(|name| name.ends_with(char::is_whitespace));
    Ok((assigned_name.map_or(name, str::trim_end), value))
}

/// Removes a comment that follows the first word and starts with `#` or `//`.
fn strip_comment(line: &str) -> &str {
    let start = line.len() - line.trim_start().len();
    let end = line.match_indices(char::is_whitespace).find(|&(index, space)| {
        let rest = &line[index + space.len()..];
        index > start && (rest.starts_with('#') || rest.starts_with("//"))
    });
    let is_outside_quotes = |text: &&str| text.matches('"').count().is_multiple_of(2);
    end.map(|(index, _)| &line[..index]).filter(is_outside_quotes).unwrap_or(line)
}

/// Splits off the last word. The rest may be a name with spaces.
fn split_last_word(line: &str) -> ParseResult<(&str, &str)> {
    match line.rsplit_once(char::is_whitespace) {
        Some((rest, word)) => Ok((rest.trim_end(), word)),
        None => bail!("expected NAME VALUE, found {}", quote_text(line.as_bytes())),
    }
}

fn strip_keyword<'a>(line: &'a str, keyword: &str) -> Option<&'a str> {
    let (prefix, rest) = line.split_at_checked(keyword.len())?;
    prefix.eq_ignore_ascii_case(keyword).then(|| rest.trim_ascii())
}

/// A name may start with `#`, so `#x 1` is an entry.
fn is_comment(line: &str) -> bool {
    let is_entry = split_last_word(line).is_ok_and(|(name, value)| {
        name.len() > 1 && !name.contains([' ', '\t']) && parse_number(value.as_bytes()).is_ok()
    });
    line.starts_with('#') && !is_entry
}

impl SolutionParser<'_, '_> {
    /// Returns the next line that is not blank, trimmed.
    fn read_line(&mut self) -> ParseResult<Option<String>> {
        Ok(self.read_untrimmed_line()?.map(|line| line.trim().to_owned()))
    }

    fn read_untrimmed_line(&mut self) -> ParseResult<Option<String>> {
        while let Some(line) = self.lines.read_line()? {
            let line = decode_text(line);
            self.line_number = self.lines.line_number;
            check_expansion(
                "lines",
                self.line_number,
                LINE_DENSITY_LIMIT,
                self.lines.get_stored_byte_count(),
            )?;
            if !line.trim().is_empty() {
                return Ok(Some(line));
            }
        }
        Ok(None)
    }

    fn set_objective(&mut self, text: &str) -> ParseResult {
        self.objective = Some(parse_number(text.as_bytes())?);
        Ok(())
    }

    fn add_value(&mut self, name: &str, text: &str) -> ParseResult {
        self.add_number(name, parse_number(text.as_bytes())?)
    }

    fn add_assumption(&mut self, text: &str, is_name: bool, cause: &str) {
        let message = format!("{}:{}: {cause}", self.file_name, self.line_number);
        self.assumptions.push(NameAssumption { text: text.into(), is_name, message });
    }

    fn add_number(&mut self, name: &str, value: f64) -> ParseResult {
        // Only the model tells a name with a space from a line with a remark or a third field.
        if name.contains(is_invisible) || name.ends_with(NAME_DELIMITERS) {
            let cause = match check_line_spacing(name.as_bytes()) {
                Ok(()) => "the line must have only a name, a value and an optional # comment",
                Err(_) => "it contains an invisible or non-breaking character",
            };
            let quoted_name = quote_text(name.as_bytes());
            self.add_assumption(name, true, &format!("{quoted_name} is not a column; {cause}"));
        }
        if !value.is_finite() {
            bail!("{} has the value {value}", quote_text(name.as_bytes()));
        }
        if let Some(other) = self.values.insert(name.into(), value).filter(|&other| other != value)
        {
            bail!("{} has two values: {other} and {value}", quote_text(name.as_bytes()));
        }
        Ok(())
    }

    fn parse_file(&mut self) -> ParseResult {
        let Some(line) = self.read_line()? else { return Ok(()) };
        if line.starts_with("<?xml") || line.starts_with("<CPLEX") {
            self.parse_cplex(line)
        } else if line.eq_ignore_ascii_case("Model status") {
            self.parse_highs()
        } else if let Some((_, objective)) = line.split_once(" - objective value") {
            self.set_objective(objective.trim_ascii())?;
            self.parse_cbc()
        } else if strip_keyword(&line, "Feasible solution - objective").is_some() {
            // python-mip may state an objective of 0 for any solution.
            self.parse_cbc()
        } else {
            self.lines.unread_line();
            self.parse_pairs()
        }
    }

    /// MIPLIB, SCIP and Gurobi: `NAME VALUE` lines after a header. Also the formats that only their
    /// later lines distinguish from those.
    fn parse_pairs(&mut self) -> ParseResult {
        let mut lines = Vec::new();
        while let Some(text) = self.read_untrimmed_line()? {
            let line = text.trim();
            let find_header = |keywords: [&str; 2]| {
                keywords.iter().find_map(|keyword| strip_keyword(line, keyword))
            };
            if let Some(objective) = find_header(["=obj=", "objective value:"]) {
                self.omits_zeros = true;
                self.set_objective(strip_comment(objective).trim_end())?;
            } else if let Some(objective) = strip_keyword(line, "# Objective value =") {
                self.set_objective(objective)?;
            } else if find_header(["=infeas=", "no solution available"]).is_some() {
                bail!("the file states that there is no solution");
            } else if !is_comment(line) && find_header(["solution status:", "sep="]).is_none() {
                lines.push(Line { number: self.line_number, text: strip_comment(&text).into() });
            }
        }
        let is_slx = matches!(&lines[..], [first, second, ..]
            if first.text.split_whitespace().next().is_some_and(|word| word.eq_ignore_ascii_case("NAME"))
                && matches!(Vec::from_iter(second.text.split_whitespace())[..], ["C" | "c", _, _, ..]));
        if is_slx {
            return self.parse_slx(&lines[1..]);
        }
        if let Some(delimiter) = table::detect_delimiter(&lines) {
            return self.parse_table(&lines, delimiter);
        }
        lines.iter().try_for_each(|line| {
            self.line_number = line.number;
            let (name, value) = split_entry(line.text.trim())?;
            self.add_value(name, value)
        })
    }

    /// Xpress: `C NAME VALUE` for a column. Slacks, duals and reduced costs have other letters.
    fn parse_slx(&mut self, lines: &[Line]) -> ParseResult {
        for line in lines {
            self.line_number = line.number;
            let text = line.text.trim();
            match text.split_once(char::is_whitespace) {
                Some(("C" | "c", entry)) => {
                    let (name, value) = split_last_word(entry.trim_start())?;
                    self.add_value(name, value)?;
                }
                Some(("S" | "s" | "D" | "d" | "R" | "r" | "*", _)) => {}
                None if text.eq_ignore_ascii_case("ENDATA") => return Ok(()),
                _ => bail!("expected C NAME VALUE, found {}", quote_text(text.as_bytes())),
            }
        }
        bail!("the file ends without ENDATA, so it is probably truncated")
    }

    /// The raw and the sparse style. The sparse one has a negative count and an index per line.
    fn parse_highs(&mut self) -> ParseResult {
        let count = loop {
            let Some(line) = self.read_line()? else { return Ok(()) };
            if let Some(objective) = strip_keyword(&line, "Objective ") {
                self.set_objective(objective)?;
            } else if let Some(count) = strip_keyword(&line, "# Columns") {
                break parse_number(count.trim_end_matches(" sparse").as_bytes())?;
            } else if line.starts_with("# Dual") {
                return Ok(());
            }
        };
        self.omits_zeros = count <= 0.0;
        for index in 0..count.abs() as u64 {
            let Some(line) = self.read_line()? else {
                bail!("the file is truncated after {index} of {} columns", count.abs());
            };
            let entry = if self.omits_zeros { split_last_word(&line)?.0 } else { &line };
            let (name, value) = split_last_word(entry)?;
            self.add_value(name, value)?;
        }
        Ok(())
    }

    /// `INDEX NAME VALUE COST` lines for the nonzero columns; `**` marks an infeasible one.
    fn parse_cbc(&mut self) -> ParseResult {
        self.omits_zeros = true;
        while let Some(line) = self.read_line()? {
            let words: Vec<&str> = line.trim_start_matches('*').split_ascii_whitespace().collect();
            let [_, name, value, _] = words[..] else {
                bail!("expected INDEX NAME VALUE COST, found {}", quote_text(line.as_bytes()));
            };
            self.add_value(name, value)?;
        }
        Ok(())
    }

    /// The XML of `.sol` and `.mst` files. Of several solutions, the first is the incumbent.
    fn parse_cplex(&mut self, mut document: String) -> ParseResult {
        let first_line_number = self.lines.line_number;
        while let Some(line) = self.lines.read_line()? {
            document.extend(["\n", &decode_text(line)]);
        }
        let mut reader = quick_xml::Reader::from_str(&document);
        let result = self.parse_cplex_elements(&mut reader);
        let consumed = document.bytes().take(reader.buffer_position() as usize);
        let line_count = consumed.filter(|&byte| byte == b'\n').count() as u64;
        result.map_err(|error| error.with_line_number(first_line_number + line_count))
    }

    fn parse_cplex_elements(&mut self, reader: &mut quick_xml::Reader<&[u8]>) -> ParseResult {
        loop {
            match reader.read_event().map_err(convert_xml_error)? {
                Event::Start(element) | Event::Empty(element) => self.handle_element(&element)?,
                Event::End(element) if &*element == "CPLEXSolution" => return Ok(()),
                Event::Eof => bail!("the file ends before </CPLEXSolution>, so it is truncated"),
                _ => {}
            }
        }
    }

    fn handle_element(&mut self, element: &BytesStart) -> ParseResult {
        let get_attribute = |key: &str| -> ParseResult<Option<String>> {
            let attribute = element.try_get_attribute(key).map_err(convert_xml_error)?;
            attribute
                .map(|attribute| {
                    Ok(attribute
                        .normalized_value(quick_xml::XmlVersion::Implicit1_0)
                        .map_err(convert_xml_error)?
                        .into())
                })
                .transpose()
        };
        if let Some(objective) = get_attribute("objectiveValue")? {
            self.set_objective(&objective)?;
        }
        if element.name().as_ref() != "variable" {
            return Ok(());
        }
        match (get_attribute("name")?, get_attribute("value")?) {
            (Some(name), Some(value)) => self.add_value(&name, &value),
            _ => bail!("<variable> needs the attributes name and value"),
        }
    }
}

fn convert_xml_error(error: impl std::fmt::Display) -> ParseError {
    ParseError::new(format!("invalid XML: {error}"))
}
