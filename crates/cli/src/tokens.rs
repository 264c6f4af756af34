//! The commands for the tokens of users.

use serde_json::json;
use shunter_client::{TokenLimits, TokenList};

use crate::{
    CommandResult,
    arguments::TokenCommand,
    client_commands::create_client,
    output::{Output, format_table},
};

pub async fn run_command(command: TokenCommand, output: Output) -> CommandResult {
    match command {
        TokenCommand::Create { user, role, max_priority, max_threads, cluster } => {
            let limits = TokenLimits { max_priority, max_threads };
            let status = create_client(&cluster.path)?.create_token(user, role, limits).await?;
            output.print_progress(&format!(
                "Created token {}. Its user saves it as credentials/api.token, with copies of cluster.toml and credentials/ca.pem.",
                status.token_id
            ));
            output.print_result(&status, status.token.as_deref().unwrap_or_default())
        }
        TokenCommand::List(cluster) => {
            let list = create_client(&cluster.path)?.list_tokens().await?;
            output.print_result(&list, &describe_tokens(&list))
        }
        TokenCommand::Revoke { token_id, cluster } => {
            create_client(&cluster.path)?.revoke_token(&token_id).await?;
            output.print_result(
                &json!({ "token_id": token_id, "revoked": true }),
                &format!("Revoked token {token_id}."),
            )
        }
    }
}

fn describe_tokens(list: &TokenList) -> String {
    let header = ["TOKEN ID", "USER", "ROLE", "CREATED", "REVOKED", "MAX PRIORITY", "MAX THREADS"]
        .map(String::from);
    let rows = list.tokens.iter().map(|token| {
        let [created, revoked] = [Some(token.created_at), token.revoked_at]
            .map(|time| time.map_or("-".to_owned(), |time| format!("{time:.0}")));
        let revoked = if token.is_expired { "by a restore".to_owned() } else { revoked };
        let [priority, threads] =
            [token.limits.max_priority.map(i64::from), token.limits.max_threads.map(i64::from)]
                .map(|limit| limit.map_or("-".to_owned(), |limit| limit.to_string()));
        [
            token.token_id.clone(),
            token.user.clone(),
            token.role.to_string(),
            created,
            revoked,
            priority,
            threads,
        ]
    });
    format_table([header].into_iter().chain(rows))
}
