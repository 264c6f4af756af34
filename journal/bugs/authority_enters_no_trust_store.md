# The cluster's CA can sign for any site

**Found by** a review of 0.1.0, whose manual told users to import `ca.pem` into the browser. Its key is on every coordinator.

| Option | Outcome |
|---|---|
| Name constraints with the hosts that `init` knows | `replica add` under a new host name would need new credentials on every machine. Existing CAs stay unconstrained |
| Name constraints with one fixed name, as between nodes | `curl --cacert`, Prometheus and every user's HTTPS client verify the host name, and would fail |
| Keep the CA out of every trust store | Chosen |

**Why that is safe.** The key gains nothing unless a program trusts the CA for another site.

| Documented use | What trusts the CA |
|---|---|
| The command line and the nodes | Their own TLS configuration, for the cluster's addresses. The client follows no redirect |
| The Python client | Its own `SSLContext`, not the default one of the process |
| `curl --cacert`, `openssl -CAfile` | That one command |
| Prometheus | That one scrape job |
| A browser | Nothing. The user accepts one server certificate, which is no CA and cannot sign |

**Tests.** `test_authority_enters_no_trust_store.py` checks that certificate, and that no document, unit file or program names a way
into a trust store. The changelog tells users of 0.1.0 to remove an imported CA.
