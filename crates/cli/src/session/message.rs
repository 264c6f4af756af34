//! The framing of requests and replies: a line of JSON, and the arrays that its field `arrays` lists.

use std::{
    collections::HashMap,
    io::{self, BufRead, Write},
};

use bytemuck::Pod;
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Value, json};
use shunter_client::ApiError;

/// An array element with the type code that NumPy has for it, without the byte order.
pub trait Element: Pod {
    const TYPE_CODE: &str;
}

impl Element for f64 {
    const TYPE_CODE: &str = "f8";
}

impl Element for u64 {
    const TYPE_CODE: &str = "u8";
}

impl Element for u32 {
    const TYPE_CODE: &str = "u4";
}

impl Element for u8 {
    const TYPE_CODE: &str = "u1";
}

#[derive(Deserialize)]
struct Header<Fields> {
    #[serde(flatten)]
    fields: Fields,
    /// The name, the type code and the length of each array.
    arrays: Vec<(String, String, usize)>,
}

/// The type code and the bytes of each array of a request, by name.
pub struct Arrays(HashMap<String, (String, Vec<u8>)>);

impl Arrays {
    pub fn take_optional<T: Element>(&mut self, name: &str) -> Result<Option<Vec<T>>, ApiError> {
        let Some((type_code, bytes)) = self.0.remove(name) else { return Ok(None) };
        if !type_code.ends_with(T::TYPE_CODE) {
            let message = format!("{name} has the type {type_code}; expected {}", T::TYPE_CODE);
            return Err(ApiError::bad_input(message));
        }
        Ok(Some(bytemuck::pod_collect_to_vec(&bytes)))
    }

    pub fn take_required<T: Element>(&mut self, name: &str) -> Result<Vec<T>, ApiError> {
        self.take_optional(name)?
            .ok_or_else(|| ApiError::bad_input(format!("the request lacks the array {name}")))
    }
}

/// Returns `None` at the end of `input`.
pub fn read_request<Fields: DeserializeOwned>(
    input: &mut impl BufRead,
) -> io::Result<Option<(Fields, Arrays)>> {
    let mut line = String::new();
    if input.read_line(&mut line)? == 0 {
        return Ok(None);
    }
    let header: Header<Fields> = serde_json::from_str(&line)?;
    let mut arrays = HashMap::new();
    for (name, type_code, length) in header.arrays {
        let element_size = type_code.chars().last().and_then(|digit| digit.to_digit(10));
        let byte_count = element_size.and_then(|size| length.checked_mul(size as usize));
        let mut bytes = vec![0; byte_count.ok_or(io::ErrorKind::InvalidData)?];
        input.read_exact(&mut bytes)?;
        arrays.insert(name, (type_code, bytes));
    }
    Ok(Some((header.fields, Arrays(arrays))))
}

pub struct Reply {
    /// An object.
    pub fields: Value,
    layout: Vec<Value>,
    content: Vec<u8>,
}

impl Reply {
    pub fn new(fields: Value) -> Self {
        Self { fields, layout: Vec::new(), content: Vec::new() }
    }

    pub fn add_array<T: Element>(&mut self, name: &str, elements: &[T]) {
        self.layout.push(json!([name, T::TYPE_CODE, elements.len()]));
        self.content.extend_from_slice(bytemuck::cast_slice(elements));
    }

    pub fn write_to(mut self, output: &mut impl Write) -> io::Result<()> {
        self.fields["arrays"] = self.layout.into();
        serde_json::to_writer(&mut *output, &self.fields)?;
        output.write_all(b"\n")?;
        output.write_all(&self.content)?;
        output.flush()
    }
}
