//! The `.dec` format of SCIP and GCG, which assigns constraints to blocks by name.

use std::{collections::HashMap, io::Read};

use super::{
    ReadError,
    error::{ParseResult, bail},
    lines::{LineReader, parse_stream},
    text::{decode_text, is_keyword, quote_text, split_words},
};
use crate::Model;

/// The block of each row, or `None` for a linking row.
pub type RowBlocks = Vec<Option<u32>>;

/// What the next word is.
#[derive(Clone, Copy, PartialEq)]
enum Expected {
    Keyword,
    PresolvedFlag,
    /// Every unlisted constraint is a linking one, whatever the flag says.
    DefaultMasterFlag,
    BlockCount,
    BlockNumber,
    Constraint(Option<u32>),
    /// The blocks of the variables follow from those of the constraints.
    Variable,
}

const KEYWORDS: [(&[&str], Expected); 6] = [
    (&["presolved"], Expected::PresolvedFlag),
    (&["consdefaultmaster", "incomplete"], Expected::DefaultMasterFlag),
    (&["nblocks"], Expected::BlockCount),
    (&["block", "blockconss", "blockcons"], Expected::BlockNumber),
    (&["masterconss", "mastercons"], Expected::Constraint(None)),
    (
        &["blockvars", "blockvar", "mastervars", "mastervar", "linkingvars", "linkingvar"],
        Expected::Variable,
    ),
];

struct Parser<'a> {
    rows: HashMap<&'a str, usize>,
    /// By row, once it is listed.
    blocks: Vec<Option<Option<u32>>>,
    block_count: Option<u32>,
    expected: Expected,
}

/// Reads a decomposition of `model`. `file_name` appears in messages.
pub fn parse_decomposition(
    input: impl Read,
    file_name: &str,
    model: &Model,
) -> Result<RowBlocks, ReadError> {
    let parser = Parser {
        rows: model.row_names.iter().map(String::as_str).zip(0..).collect(),
        blocks: vec![None; model.row_names.len()],
        block_count: None,
        expected: Expected::Keyword,
    };
    parse_stream(input, file_name, |lines| parser.parse_lines(lines))
}

impl Parser<'_> {
    fn parse_lines(mut self, lines: &mut LineReader) -> ParseResult<RowBlocks> {
        while let Some(line) = lines.read_line()? {
            // A name can contain spaces and comment characters.
            if self.find_row(line.trim_ascii()).is_some() {
                self.parse_word(line.trim_ascii())?;
                continue;
            }
            for word in split_words(line).take_while(|word| !b"\\#*".contains(&word[0])) {
                self.parse_word(word)?;
            }
        }
        if !matches!(
            self.expected,
            Expected::Keyword | Expected::Constraint(_) | Expected::Variable
        ) {
            bail!("the file ends where a number is expected");
        }
        let blocks: RowBlocks = self.blocks.into_iter().map(Option::flatten).collect();
        if blocks.iter().all(Option::is_none) {
            bail!("no BLOCK section lists a constraint");
        }
        Ok(blocks)
    }

    fn find_row(&self, name: &[u8]) -> Option<usize> {
        self.rows.get(decode_text(name).as_str()).copied()
    }

    fn parse_word(&mut self, word: &[u8]) -> ParseResult {
        let keyword = KEYWORDS.iter().find(|(names, _)| is_keyword(word, names));
        let row = self.find_row(word);
        // A constraint can be named like a keyword, unless it is in upper case.
        let keyword = keyword.filter(|_| row.is_none() || word.iter().all(u8::is_ascii_uppercase));
        self.expected = match (self.expected, keyword) {
            (Expected::PresolvedFlag, _) if parse_count(word, "PRESOLVED", 1)? == 1 => bail!(
                "PRESOLVED 1 refers to the presolved model of another solver; write the \
                 decomposition of the original model"
            ),
            (Expected::PresolvedFlag | Expected::DefaultMasterFlag, _) => {
                parse_count(word, "the flag", 1).map(|_| Expected::Keyword)?
            }
            (Expected::BlockCount, _) => {
                self.block_count = Some(parse_count(word, "NBLOCKS", u32::MAX)?);
                Expected::Keyword
            }
            (Expected::BlockNumber, _) => {
                let Some(block_count) = self.block_count else { bail!("BLOCK precedes NBLOCKS") };
                Expected::Constraint(Some(parse_count(word, "the BLOCK number", block_count)?))
            }
            (_, Some(&(_, expected))) => expected,
            (Expected::Keyword, None) => {
                bail!(
                    "found {}; expected NBLOCKS, BLOCK, MASTERCONSS or PRESOLVED",
                    quote_text(word)
                )
            }
            (Expected::Constraint(block), None) => {
                let Some(row) = row else {
                    bail!("the model has no constraint {}", quote_text(word))
                };
                if self.blocks[row].replace(block).is_some_and(|previous| previous != block) {
                    bail!("constraint {} is listed in two sections", quote_text(word));
                }
                self.expected
            }
            (Expected::Variable, None) => self.expected,
        };
        Ok(())
    }
}

fn parse_count(word: &[u8], subject: &str, maximum: u32) -> ParseResult<u32> {
    match decode_text(word).parse() {
        Ok(value) if value <= maximum => Ok(value),
        _ => bail!("{subject} is {}; expected an integer from 0 to {maximum}", quote_text(word)),
    }
}
