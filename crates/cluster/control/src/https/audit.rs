//! The audit log: a line for each change that an operator asks of a daemon, with who asked.
//!
//! Every call that is no `GET` is logged unless it is listed here, so a new one can't be forgotten. The line is
//! written before the call is carried out, and a second one if it fails.

use std::net::SocketAddr;

use axum::body::Body;
use axum::extract::Request;
use axum::http::Method;
use axum::middleware::Next;
use axum::response::Response;
use serde_json::{Map, Value};
use wire::Identity;

use super::{Failure, LARGEST_JSON};

/// They carry a question in their body, and change nothing.
const QUESTIONS: &[&str] = &[
    "/v1/fleet",
    "/v1/events",
    "/v1/events/of",
    "/v1/specs",
    "/v1/blobs/missing",
    "/v1/commands",
    "/v1/followed",
];
/// Their bodies are streams of any length.
const UPLOADS: &[&str] = &["/v1/blobs", "/v1/imports"];
/// Any other may be a command, an environment or contents, and so be secret. Some are variants of enums.
const LOGGED_FIELDS: &str = "address after change destination expires gid grace held hostname id index is_import keep length \
    life name nanos nodes reserve revision secs service services term time uid verdict Adopt CopyIn Exec Session Signal Terminate Update";
/// Of a list, and of a text.
const MOST_ITEMS: usize = 100;

pub(crate) async fn log(
    operator: Identity,
    from: SocketAddr,
    request: Request,
    next: Next,
) -> Result<Response, Failure> {
    if request.method() == Method::GET || QUESTIONS.contains(&request.uri().path()) {
        return Ok(next.run(request).await);
    }
    let (head, mut body) = request.into_parts();
    let (call, mut about) = (format!("{} {}", head.method, head.uri.path()), Value::Null);
    // The caller chooses the body and how it is framed, so only the path may decide what is left out.
    let path = head.uri.path();
    if !UPLOADS.contains(&path) {
        let bytes = axum::body::to_bytes(body, LARGEST_JSON).await.map_err(Failure::refused)?;
        if !bytes.is_empty() {
            about = abridge(serde_json::from_slice(&bytes).map_err(Failure::refused)?);
        }
        body = Body::from(bytes);
    }
    // The streams of a command, whose start has been logged.
    let is_session = |it: &Map<_, _>| it.len() == 1 && it.contains_key("Session");
    if head.method == Method::POST
        && path.ends_with("/operations")
        && about.get(1).and_then(Value::as_object).is_some_and(is_session)
    {
        return Ok(next.run(Request::from_parts(head, body)).await);
    }
    tracing::info!(target: "audit", operator = operator.name(), %from, call, %about, "asked");
    let response = next.run(Request::from_parts(head, body)).await;
    if !response.status().is_success() {
        tracing::info!(target: "audit", operator = operator.name(), %from, call, status = %response.status(), "failed");
    }
    Ok(response)
}

fn abridge(value: Value) -> Value {
    match value {
        Value::Object(fields) => {
            let is_variant = fields.len() == 1 && fields.keys().all(|it| it.starts_with(char::is_uppercase));
            let logged = |(name, value): (String, Value)| match LOGGED_FIELDS.split(' ').any(|it| it == name)
            {
                true => Some((name, abridge(value))),
                false => is_variant.then_some((name, Value::Null)),
            };
            fields.into_iter().filter_map(logged).collect()
        }
        Value::Array(items) => items.into_iter().take(MOST_ITEMS).map(abridge).collect(),
        Value::String(text) => text.chars().take(MOST_ITEMS).collect::<String>().into(),
        other => other,
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn only_listed_fields_are_logged() {
        let mut spec = wire::ServiceSpec::default();
        spec.health.check = Some(model::Check::Shell("redis-cli -a sesame ping".into()));
        assert_eq!(abridge(json!(spec)), json!({}));
        let later = json!({ "name": "kv", "new_field": "sesame", "change": { "NewKind": "sesame" } });
        assert_eq!(abridge(later), json!({ "name": "kv", "change": { "NewKind": null } }));
        let removal = json!({ "grace": std::time::Duration::from_secs(1) });
        assert_eq!(abridge(removal.clone()), removal);
    }
}
