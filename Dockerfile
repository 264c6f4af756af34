FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --release --locked -p shunter-cli && strip target/release/shunter

FROM debian:bookworm-slim
COPY --from=build /source/target/release/shunter /usr/local/bin/
RUN useradd --uid 10001 --create-home shunter
USER 10001
WORKDIR /home/shunter
ENTRYPOINT ["shunter"]
