# The command line refuses a coordinator whose host name ends in a period

**Found by** the clients tester.

**How it showed.** `init` and `coordinator` accept the address `coordinator.example.:7400`, an absolute DNS name. `bootstrap` and every other command then refuse the certificate, and advise to use other credentials.
The Python client accepts it. 0.3.0 has it too.

**Promise.** docs/operations/security.md: the server certificate covers the host name, and verifies with `ca.pem`.

**Cause.** `create_api_server_config` in `api_certificate.rs` puts the host name into the certificate with its final period. rustls matches no such name, whereas OpenSSL compares it literally.

**Fix.** The certificate has the name in both forms.

**Test.** `test_absolute_host_name_fails_verification`.
