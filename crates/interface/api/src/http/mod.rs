//! The routes of the HTTP API, and its OpenAPI document.

mod access;
mod cluster;
pub(crate) mod deadline;
mod draining;
mod identity;
mod jobs;
pub(crate) mod memory;
mod memory_budget;
mod middleware;
mod polling;
mod route_memory;
mod server;
mod tokens;
mod upload;

use axum::{
    Json, Router,
    extract::DefaultBodyLimit,
    http::{Method, StatusCode, Uri, header},
    middleware::{from_fn, from_fn_with_state, map_request, map_response, map_response_with_state},
    response::{Html, IntoResponse, Response},
    routing::get,
};
pub use memory::{FREE_MEMORY_HOOK, find_memory_limit, get_process_limit_bytes};
pub use server::ApiServer;
use shunter_client::{
    ApiError, COMMIT_MARK_HEADER, ErrorCode, HttpTransport, JOB_IDENTITY_HEADER, MAX_JSON_BYTES,
    MAX_UPLOAD_BYTES,
};
use shunter_transport::Reloading;
use tower_http::cors::{Any, CorsLayer};
use utoipa::{
    OpenApi,
    openapi::{
        self, Content, Header, Object, Ref, RefOr, Required, ResponseBuilder, Type,
        path::{ParameterBuilder, ParameterIn},
        security::{Http, HttpAuthScheme, SecurityScheme},
    },
};
use utoipa_axum::{router::OpenApiRouter, routes};

pub(crate) use self::middleware::ErrorResponse;
use crate::{Service, pages};

type JsonResult<T> = Result<Json<T>, ErrorResponse>;

#[derive(OpenApi)]
#[openapi(
    info(title = "Shunter", description = "The API of a Shunter cluster. Any replica answers."),
    security(("token" = [])),
    components(schemas(ApiError)),
)]
struct ApiDocument;

fn build_api_routes(
    service: &Service,
    transport: HttpTransport,
    tokens: Reloading<Vec<String>>,
) -> OpenApiRouter<Service> {
    let authentication = from_fn_with_state(
        (service.clone(), transport.clone(), tokens),
        access::authenticate_request,
    );
    let forwarding = (
        from_fn_with_state((service.clone(), transport), middleware::forward_to_leader),
        from_fn_with_state(service.clone(), identity::exchange_commit_marks),
        from_fn_with_state(service.clone(), identity::check_job_identity),
        from_fn(route_memory::reserve_memory),
    );
    let polling = from_fn_with_state(service.clone(), polling::wait_on_follower);
    let job_routes =
        OpenApiRouter::new().routes(routes!(jobs::get_job, jobs::update_job, jobs::delete_job));
    // A route layer applies to the routes above it.
    OpenApiRouter::with_openapi(ApiDocument::openapi())
        .routes(routes!(jobs::submit_job, jobs::list_jobs))
        .routes(routes!(jobs::import_job))
        .route_layer(DefaultBodyLimit::max(MAX_UPLOAD_BYTES))
        .routes(routes!(jobs::cancel_job))
        .routes(routes!(jobs::resume_job))
        .routes(routes!(jobs::get_solution))
        .routes(routes!(jobs::get_solution_file))
        .routes(routes!(jobs::get_conflict))
        .routes(routes!(jobs::get_violations))
        .routes(routes!(jobs::get_history))
        .routes(routes!(jobs::get_events))
        .routes(routes!(jobs::get_log))
        .routes(routes!(jobs::get_duals))
        .routes(routes!(jobs::get_pool))
        .routes(routes!(jobs::compare_jobs))
        .routes(routes!(jobs::get_report))
        .routes(routes!(jobs::get_audit))
        .routes(routes!(jobs::export_job))
        .routes(routes!(tokens::create_token, tokens::list_tokens))
        .routes(routes!(tokens::revoke_token))
        .routes(routes!(tokens::get_current_token))
        .routes(routes!(cluster::get_cluster))
        .routes(routes!(cluster::get_usage))
        .routes(routes!(cluster::add_replica))
        .routes(routes!(cluster::remove_replica))
        .routes(routes!(cluster::get_dashboard))
        .route_layer(forwarding.clone())
        .merge(job_routes.route_layer(forwarding).route_layer(polling))
        .routes(routes!(cluster::confirm_leader))
        .routes(routes!(cluster::bootstrap_cluster))
        .routes(routes!(cluster::get_metrics))
        .route_layer(from_fn(middleware::check_path_text))
        .route_layer(from_fn(access::require_role))
        .route_layer(map_request(draining::drain_dropped_body))
        .route_layer(map_response_with_state(service.clone(), identity::add_members))
        .route_layer(authentication)
        .routes(routes!(cluster::check_liveness))
        .routes(routes!(cluster::check_readiness))
}

fn build_router(
    service: Service,
    transport: HttpTransport,
    tokens: Reloading<Vec<String>>,
) -> Router {
    let (router, mut document) = build_api_routes(&service, transport, tokens).split_for_parts();
    describe_commit_marks(&mut document);
    complete_document(&mut document);
    let serve_asset = |content_type: &'static str, content: &'static str| {
        get(async move || ([(header::CONTENT_TYPE, content_type)], content))
    };
    router
        .route("/openapi.json", get(Json(document)))
        .route("/", get(Html(pages::DASHBOARD_PAGE)))
        .route("/style.css", serve_asset("text/css", pages::STYLE_SHEET))
        .route("/dashboard.js", serve_asset("text/javascript", pages::DASHBOARD_SCRIPT))
        .fallback(reject_unknown_path)
        .method_not_allowed_fallback(reject_method)
        .layer(DefaultBodyLimit::max(MAX_JSON_BYTES))
        .layer(map_request(middleware::limit_body_stall))
        // For the dashboard of another replica. No browser adds the token by itself, so another
        // site gets no data.
        .layer(CorsLayer::new().allow_origin(Any).allow_methods([Method::GET]).allow_headers([
            header::AUTHORIZATION,
            header::HeaderName::from_static(JOB_IDENTITY_HEADER),
        ]))
        .layer(map_response(middleware::add_security_headers))
        .with_state(service)
}

/// Adds what all operations share: the token, the error response and the status descriptions.
fn complete_document(document: &mut openapi::OpenApi) {
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", scheme);
    let error_response = ResponseBuilder::new()
        .content("application/json", Content::new(Some(Ref::from_schema_name("ApiError"))))
        .build();
    let operations = (document.paths.paths.values_mut())
        .flat_map(|item| [&mut item.get, &mut item.post, &mut item.patch, &mut item.delete]);
    for operation in operations.flatten() {
        let responses = &mut operation.responses.responses;
        responses.insert("default".to_owned(), error_response.clone().into());
        for (status, response) in responses {
            if let RefOr::T(response) = response {
                let reason =
                    status.parse().ok().and_then(|code: StatusCode| code.canonical_reason());
                response.description = reason.unwrap_or("An error").to_owned();
            }
        }
    }
}

/// Adds the header of the commit mark to the operations that a follower forwards.
fn describe_commit_marks(document: &mut openapi::OpenApi) {
    let description = "The marks of the latest replies, separated by commas. A cluster that has \
                       lost one of those commits pauses.";
    let parameter = ParameterBuilder::new()
        .name(COMMIT_MARK_HEADER)
        .parameter_in(ParameterIn::Header)
        .required(Required::False)
        .description(Some(description))
        .schema(Some(Object::with_type(Type::String)))
        .build();
    let is_forwarded =
        |path: &str| path.starts_with("/v1/") && !["/v1/leader", "/v1/bootstrap"].contains(&path);
    let operations = (document.paths.paths.iter_mut().filter(|(path, _)| is_forwarded(path)))
        .flat_map(|(_, item)| [&mut item.get, &mut item.post, &mut item.patch, &mut item.delete]);
    for operation in operations.flatten() {
        operation.parameters.get_or_insert_default().push(parameter.clone().into());
        for response in operation.responses.responses.values_mut() {
            if let RefOr::T(response) = response {
                response.headers.insert(COMMIT_MARK_HEADER.to_owned(), Header::default().into());
            }
        }
    }
}

async fn reject_unknown_path(uri: Uri) -> Response {
    let path = uri.path();
    let is_versioned =
        path.strip_prefix("/v").is_some_and(|rest| rest.starts_with(char::is_numeric));
    let error = if is_versioned && !path.starts_with("/v1/") {
        let version = env!("CARGO_PKG_VERSION");
        let message = format!("shunter {version} serves /v1, not {path}; use a matching client");
        ApiError::new(ErrorCode::VersionMismatch, message)
    } else {
        ApiError::bad_input(format!("there is no path {path}; /openapi.json lists the paths"))
    };
    (StatusCode::NOT_FOUND, Json(error)).into_response()
}

async fn reject_method(method: Method, uri: Uri) -> Response {
    let message = format!("{} does not accept {method}; see /openapi.json", uri.path());
    (StatusCode::METHOD_NOT_ALLOWED, Json(ApiError::bad_input(message))).into_response()
}
