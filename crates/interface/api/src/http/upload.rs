//! Request bodies and query strings. Every rejection is a JSON error that names the cause.

use std::{
    cell::Cell,
    collections::{BTreeMap, BTreeSet},
    error::Error,
    future::poll_fn,
    io::{self, Read, Seek, Write},
    time::Duration,
};

use axum::{
    extract::{
        FromRequest, FromRequestParts, Multipart, Query, Request,
        multipart::{Field, MultipartError},
    },
    http::{StatusCode, request::Parts},
};
use bytes::Bytes;
use clap::ValueEnum;
use futures::{
    TryStreamExt,
    channel::{mpsc, oneshot},
};
use serde::de::DeserializeOwned;
use shunter_client::{
    ApiError, ErrorCode, JobOptions, JobUpdate, MAX_UPLOAD_BYTES, REQUEST_ID_HEADER, Upload,
    format_error_chain,
};
use shunter_model::{Format, ParsedModel};
use shunter_transport::run_blocking;
use tempfile::SpooledTempFile;
use tokio::{runtime::Handle, sync::Semaphore, time::timeout};
use tokio_util::{
    io::{StreamReader, SyncIoBridge},
    sync::CancellationToken,
};
use utoipa::{IntoParams, ToSchema};

use super::{
    MAX_JSON_BYTES,
    memory::{BUFFER_COPY_COUNT, Reservation},
    middleware::{ErrorResponse, get_body_bytes},
};
use crate::{Submission, service::estimate_model_bytes};

/// Bounds the memory that uploads occupy. Further submits wait.
static UPLOAD_PERMITS: Semaphore = Semaphore::const_new(4);
const FIELD_NAMES: [&str; 6] =
    ["model", "options", "start", "fix", "decomposition", "variable_keys"];

/// The chunks of a model that wait for the parser, whose speed then limits the sender's.
const MAX_QUEUED_CHUNK_COUNT: usize = 16;
/// The rest of a model that cannot be parsed yet goes to a temporary file.
const MAX_BUFFERED_MODEL_BYTES: usize = 16 << 20;
/// So does the rest of one whose parser waits this long for memory. A connection that is not read would time out
/// at its client, and the server would not notice that.
const PARSER_STALL_TIMEOUT: Duration = Duration::from_secs(3);
const RESERVATION_STEP_BYTES: usize = 1 << 20;
/// A JSON list of empty strings takes up to this multiple of its text in the copies of the options.
const OPTIONS_EXPANSION: usize = 64;

const CANCELLATION_MESSAGE: &str = "the client has left";

/// The file name of a model, and its content, which may still be arriving.
type ModelStream = (String, Box<dyn io::Read + Send>);

/// Fails every read after `cancellation`.
struct CancellableReader<R> {
    input: R,
    cancellation: CancellationToken,
}

impl<R: io::Read> io::Read for CancellableReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.cancellation.is_cancelled() {
            return Err(io::Error::other(CANCELLATION_MESSAGE));
        }
        self.input.read(buffer)
    }
}

/// Reads the file of `receiver`, or nothing if its sender is dropped. This blocks.
struct DeferredReader {
    receiver: oneshot::Receiver<SpooledTempFile>,
    file: Option<SpooledTempFile>,
}

impl io::Read for DeferredReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.file.is_none() {
            self.file = Handle::current().block_on(&mut self.receiver).ok();
        }
        self.file.as_mut().map_or(Ok(0), |file| file.read(buffer))
    }
}

/// The fields of a submit, for the OpenAPI document.
#[derive(ToSchema)]
#[expect(dead_code, reason = "the fields are read one by one, as they arrive")]
pub struct SubmitForm {
    /// Before `model`, this field lets the model be parsed during its transfer.
    #[schema(required = false)]
    options: JobOptions,
    /// A model file in any supported format, plain or compressed.
    #[schema(format = Binary)]
    model: String,
    /// A starting solution, which may be partial, stale or infeasible.
    #[schema(format = Binary)]
    start: Option<String>,
    /// A solution file whose listed variables are fixed.
    #[schema(format = Binary)]
    fix: Option<String>,
    /// A `.dec` file that assigns the constraints to blocks.
    #[schema(format = Binary)]
    decomposition: Option<String>,
    /// Lines `NAME KEY`, with distinct hexadecimal keys of 64 bits. If the job `start_job` has keys
    /// too, its variables are matched by them.
    #[schema(format = Binary)]
    variable_keys: Option<String>,
}

/// Receives and parses the files of a submit.
pub async fn receive_submission(
    request: Request,
    memory: &Reservation,
) -> Result<Submission, ApiError> {
    reject_declared_length(&request, MAX_UPLOAD_BYTES)?;
    let multipart = Multipart::from_request(request, &()).await.map_err(|rejection| {
        ApiError::bad_input(format!("{rejection}; send multipart/form-data with a `model` field"))
    })?;
    let permit = UPLOAD_PERMITS.acquire().await;
    let (options_sender, options) = oneshot::channel::<Bytes>();
    let (model_sender, model) = oneshot::channel::<ModelStream>();
    // The server drops this future when the client leaves, but a blocking task runs on.
    let cancellation = CancellationToken::new();
    let _guard = cancellation.drop_guard_ref();
    let receive = async {
        let uploads = receive_fields(multipart, options_sender, model_sender, memory).await;
        uploads.inspect_err(|_| cancellation.cancel())
    };
    let parse = async {
        let options = parse_json::<JobOptions>(&options.await.unwrap_or_default())?;
        if let Some(request_id) = &options.request_id {
            memory.set_request_id(request_id);
        }
        let format = options.format.as_deref().map(parse_format).transpose()?;
        let describe = |_| ApiError::bad_input("the form has no `model` field");
        let (file_name, input) = model.await.map_err(describe)?;
        let input = CancellableReader { input, cancellation: cancellation.clone() };
        let memory = memory.clone();
        run_blocking(move || {
            let _permit = permit;
            parse_model(input, &file_name, format, &options, &memory).map(|model| (options, model))
        })
        .await
    };
    // A broken body is the better explanation of a parse error, so it is read to its end.
    let (uploads, parsed) = tokio::join!(receive, parse);
    let (mut uploads, (options, model)) = (uploads?, parsed?);
    for upload in uploads.values() {
        memory.add_solution_file(upload.content.clone()).await?;
    }
    Ok(Submission {
        model,
        options,
        start: uploads.remove("start"),
        fix: uploads.remove("fix"),
        decomposition: uploads.remove("decomposition"),
        variable_keys: uploads.remove("variable_keys"),
    })
}

/// Parses a model, and reserves its memory as it grows. This blocks.
fn parse_model(
    input: CancellableReader<impl io::Read>,
    file_name: &str,
    format: Option<Format>,
    options: &JobOptions,
    memory: &Reservation,
) -> Result<ParsedModel, ApiError> {
    let (reserved_bytes, cancellation) = (Cell::new(0), input.cancellation.clone());
    let reserve_memory = |estimate: usize| {
        let byte_count = estimate.next_multiple_of(RESERVATION_STEP_BYTES);
        if byte_count <= reserved_bytes.get() {
            return Ok(());
        }
        let added_bytes = byte_count - reserved_bytes.replace(byte_count);
        let reserve = cancellation.run_until_cancelled(memory.add_bytes(added_bytes));
        let result = Handle::current().block_on(reserve).ok_or(CANCELLATION_MESSAGE)?;
        result.map_err(|error| error.to_string())
    };
    let result = ParsedModel::parse_with_limit(input, file_name, format, &|size| {
        let row_and_column_count = size.row_count + size.column_count;
        memory.set_new_model_bytes(estimate_model_bytes(size.nonzero_count, row_and_column_count));
        reserve_memory(
            size.estimate_job_bytes(
                !options.relax_rows.is_empty(),
                options.change_penalty.is_some(),
            ),
        )
    });
    memory.check_limit()?;
    result.map_err(ApiError::bad_file)
}

/// Passes on the options and the model as they arrive, and returns the other fields.
async fn receive_fields(
    mut multipart: Multipart,
    options_sender: oneshot::Sender<Bytes>,
    model_sender: oneshot::Sender<ModelStream>,
    memory: &Reservation,
) -> Result<BTreeMap<String, Upload>, ApiError> {
    let (mut options_sender, mut model_sender) = (Some(options_sender), Some(model_sender));
    let (mut uploads, mut missing_names) = (BTreeMap::new(), BTreeSet::from(FIELD_NAMES));
    while let Some(mut field) = multipart.next_field().await.map_err(convert_form_error)? {
        let name = field.name().unwrap_or_default().to_owned();
        if !missing_names.remove(name.as_str()) {
            let message =
                format!("field {name:?} is unknown or repeated; expected {FIELD_NAMES:?}");
            return Err(ApiError::bad_input(message));
        }
        let file_name = field.file_name().unwrap_or(&name).to_owned();
        if let Some(sender) = model_sender.take_if(|_| name == "model") {
            if options_sender.is_some() {
                // The options may still follow, and name the format.
                let file = spool_field(field, "send the field `options` before `model`").await?;
                let _ = sender.send((file_name, Box::new(file)));
            } else {
                stream_field(field, |input| _ = sender.send((file_name, input))).await?;
            }
            continue;
        }
        let mut content = Vec::new();
        while let Some(chunk) = field.chunk().await.map_err(convert_form_error)? {
            let factor = if name == "options" { OPTIONS_EXPANSION } else { BUFFER_COPY_COUNT };
            memory.add_bytes(factor * chunk.len()).await?;
            content.extend_from_slice(&chunk);
        }
        match options_sender.take_if(|_| name == "options") {
            Some(sender) => drop(sender.send(content.into())),
            None => drop(uploads.insert(name, Upload { file_name, content: content.into() })),
        }
    }
    Ok(uploads)
}

/// Calls `start_parser` with a reader of `field`, and returns when all of that has arrived.
async fn stream_field(
    mut field: Field<'_>,
    start_parser: impl FnOnce(Box<dyn io::Read + Send>),
) -> Result<(), ApiError> {
    let (mut chunk_sender, chunks) = mpsc::channel(MAX_QUEUED_CHUNK_COUNT);
    let (file_sender, receiver) = oneshot::channel();
    let input = SyncIoBridge::new(StreamReader::new(chunks));
    start_parser(Box::new(input.chain(DeferredReader { receiver, file: None })));
    while timeout(PARSER_STALL_TIMEOUT, poll_fn(|context| chunk_sender.poll_ready(context)))
        .await
        .is_ok()
    {
        let Some(chunk) = field.chunk().await.map_err(convert_form_error)? else { return Ok(()) };
        let _ = chunk_sender.try_send(io::Result::Ok(chunk));
    }
    let _ = file_sender.send(spool_field(field, "submit it after the other large uploads").await?);
    Ok(())
}

async fn spool_field(mut field: Field<'_>, remedy: &str) -> Result<SpooledTempFile, ApiError> {
    let describe = |error| {
        let message = format!("cannot store the model in TMPDIR: {error}; {remedy}");
        // Only this attempt has changed nothing.
        ApiError { is_out_of_space: true, ..ApiError::new(ErrorCode::NoQuorum, message) }
    };
    let mut file = SpooledTempFile::new(MAX_BUFFERED_MODEL_BYTES);
    while let Some(chunk) = field.chunk().await.map_err(convert_form_error)? {
        file =
            run_blocking(move || file.write_all(&chunk).map(|()| file)).await.map_err(describe)?;
    }
    file.rewind().map_err(describe)?;
    Ok(file)
}

fn convert_form_error(error: MultipartError) -> ApiError {
    convert_body_error(error.status(), &error, MAX_UPLOAD_BYTES)
}

fn parse_format(name: &str) -> Result<Format, ApiError> {
    Format::from_str(name, true).map_err(|_| {
        let names: Vec<_> = (Format::value_variants().iter())
            .filter_map(|format| Some(format.to_possible_value()?.get_name().to_owned()))
            .collect();
        ApiError::bad_input(format!("format is {name:?}; expected one of {}", names.join(", ")))
    })
}

/// Refuses an oversized body before it is transferred.
fn reject_declared_length(request: &Request, limit_bytes: usize) -> Result<(), ApiError> {
    match get_body_bytes(request.headers()) {
        Some(length) if length > limit_bytes as u64 => Err(ApiError::too_large(limit_bytes)),
        _ => Ok(()),
    }
}

fn convert_body_error(
    status: StatusCode,
    error: &(dyn Error + 'static),
    limit_bytes: usize,
) -> ApiError {
    let message = format!("cannot read the request body: {}", format_error_chain(error));
    match status {
        StatusCode::PAYLOAD_TOO_LARGE => ApiError::too_large(limit_bytes),
        StatusCode::BAD_REQUEST => ApiError::bad_input(message),
        // A stalled or broken transfer says nothing about the request, and another attempt may have committed.
        _ => ApiError::new(ErrorCode::NoQuorum, message),
    }
}

/// An empty body counts as `{}`.
fn parse_json<T: DeserializeOwned>(body: &[u8]) -> Result<T, ApiError> {
    serde_json::from_slice(if body.is_empty() { b"{}" } else { body })
        .map_err(|error| ApiError::bad_input(format!("invalid JSON: {error}")))
}

/// A JSON body of any content type, so that `curl -d` works.
pub struct JsonBody<T>(pub T);

async fn receive_json<T: DeserializeOwned>(
    request: Request,
    memory: &Reservation,
) -> Result<T, ApiError> {
    parse_json(&receive_body(request, MAX_JSON_BYTES, memory).await?)
}

pub async fn receive_body(
    request: Request,
    limit_bytes: usize,
    memory: &Reservation,
) -> Result<Bytes, ApiError> {
    reject_declared_length(&request, limit_bytes)?;
    let (mut chunks, mut body) = (request.into_body().into_data_stream(), Vec::new());
    let convert_error =
        |error| convert_body_error(StatusCode::REQUEST_TIMEOUT, &error, limit_bytes);
    while let Some(chunk) = chunks.try_next().await.map_err(convert_error)? {
        if body.len() + chunk.len() > limit_bytes {
            return Err(ApiError::too_large(limit_bytes));
        }
        memory.add_bytes(BUFFER_COPY_COUNT * chunk.len()).await?;
        body.extend_from_slice(&chunk);
    }
    Ok(body.into())
}

/// Receives the body of an update or a resume, and reserves the memory for its start.
pub async fn receive_update(request: Request, memory: &Reservation) -> Result<JobUpdate, ApiError> {
    let update: JobUpdate = receive_json(request, memory).await?;
    if let Some(content) = update.clone().take_start_file()? {
        memory.add_solution_file(content.into()).await?;
    }
    Ok(update)
}

impl<T: DeserializeOwned, S: Send + Sync> FromRequest<S> for JsonBody<T> {
    type Rejection = ErrorResponse;

    async fn from_request(request: Request, _: &S) -> Result<Self, ErrorResponse> {
        Ok(Self(receive_json(request, &Reservation::default()).await?))
    }
}

pub struct QueryString<T>(pub T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequestParts<S> for QueryString<T> {
    type Rejection = ErrorResponse;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ErrorResponse> {
        Ok(Self(Query::try_from_uri(&parts.uri).map_err(ApiError::bad_input)?.0))
    }
}

/// Attempts with one id take effect at most once, and get the same outcome.
#[derive(IntoParams)]
#[into_params(names("Shunter-Request-Id"), parameter_in = Header)]
pub struct RequestId(pub Option<String>);

impl<S: Send + Sync> FromRequestParts<S> for RequestId {
    type Rejection = ErrorResponse;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ErrorResponse> {
        let value = parts.headers.get(REQUEST_ID_HEADER);
        let text = value.map(|value| String::from_utf8(value.as_bytes().to_vec())).transpose();
        Ok(Self(
            text.map_err(|error| ApiError::bad_input(format!("{REQUEST_ID_HEADER}: {error}")))?,
        ))
    }
}
