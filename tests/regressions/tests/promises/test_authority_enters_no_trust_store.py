"""S8: the cluster's CA can sign for any name, so only connections to the cluster may trust it."""

import http.client
import re
import ssl

import pytest

from support.base import SOURCE_DIRECTORY
from support.cluster import Cluster

#: Ways to make a whole system, browser or process trust a certificate.
TRUST_STORE_PATTERN = re.compile(
    r"update-ca-|ca-certificates/|ca-trust|trust anchor --store|certutil|add-trusted-cert|keytool"
    r"|Import-Certificate|SSL_CERT_(FILE|DIR)|(REQUESTS|CURL)_CA_BUNDLE|NODE_EXTRA_CA_CERTS"
    r"|_create_default_https_context|install_opener|\.curlrc"
)
IMPORT_ADVICE_PATTERN = re.compile(
    r"(?<!never )\b(import|add|install|trust)\s+(the\s+)?\S*ca\.pem", re.IGNORECASE
)
FILE_PATTERNS = [
    "*.md",
    "docs/**/*.md",
    "deploy/*/*",
    "clients/python/README.md",
    "clients/python/src/**/*.py",
    *(f"crates/**/{name}/src/**/*.*" for name in ("api", "cli", "client", "transport")),
]


@pytest.mark.parametrize("file_pattern", FILE_PATTERNS)
def test_no_document_or_program_extends_a_trust_store(file_pattern):
    paths = list(SOURCE_DIRECTORY.glob(file_pattern))
    assert paths
    for path in paths:
        text = path.read_text()
        assert not TRUST_STORE_PATTERN.search(text), path
        assert not IMPORT_ADVICE_PATTERN.search(text), path


def test_certificate_that_a_browser_accepts_cannot_sign(directory):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        with pytest.raises(ssl.SSLCertVerificationError):
            http.client.HTTPSConnection("127.0.0.1", cluster.ports[1], timeout=30).connect()
        connection = cluster.api.open_connection(1)
        connection.connect()
        certificate = connection.sock.getpeercert(binary_form=True)
        connection.close()
    # The DER encodings of the critical extensions `CA:FALSE` and `keyUsage: digitalSignature`.
    assert bytes.fromhex("0603551d130101ff04023000") in certificate
    assert bytes.fromhex("0603551d0f0101ff040403020780") in certificate
