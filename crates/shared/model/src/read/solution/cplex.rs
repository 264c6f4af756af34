//! The XML of CPLEX's `.sol` and `.mst` files. Of several solutions, the first is the incumbent.

use quick_xml::events::{BytesStart, Event};

use super::SolutionParser;
use crate::read::error::{ParseError, ParseResult, bail};

/// CPLEX nests 4 elements.
const MAX_ELEMENT_DEPTH: usize = 64;

pub(super) fn starts_document(line: &[u8]) -> bool {
    [&b"<?xml"[..], b"<CPLEX"].iter().any(|prefix| line.trim_ascii_start().starts_with(prefix))
}

pub(super) fn ends_solution(line: &[u8]) -> bool {
    line.trim_ascii().starts_with(b"</CPLEXSolution>")
}

impl SolutionParser<'_> {
    pub(super) fn parse_cplex(&mut self, document: &str) -> ParseResult {
        let mut reader = quick_xml::Reader::from_str(document.trim_end());
        let result = self.parse_cplex_elements(&mut reader);
        let consumed = document.bytes().take(reader.buffer_position() as usize);
        self.line_number = 1 + consumed.filter(|&byte| byte == b'\n').count() as u64;
        result
    }

    fn parse_cplex_elements(&mut self, reader: &mut quick_xml::Reader<&[u8]>) -> ParseResult {
        let mut depth = 0usize;
        loop {
            match reader.read_event().map_err(convert_xml_error)? {
                Event::Start(_) if depth == MAX_ELEMENT_DEPTH => {
                    bail!("the nesting of elements exceeds the limit of {MAX_ELEMENT_DEPTH}");
                }
                Event::Start(element) => {
                    depth += 1;
                    self.handle_element(&element)?;
                }
                Event::Empty(element) => self.handle_element(&element)?,
                Event::End(element) if &*element == "CPLEXSolution" => return Ok(()),
                Event::End(_) => depth = depth.saturating_sub(1),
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
    // The message may quote an element name of any length.
    ParseError::new(format!("invalid XML: {:.200}", error.to_string()))
}
