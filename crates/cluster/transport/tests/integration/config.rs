//! Addresses, and the errors that count as a refusal.

use std::io;

use shunter_transport::{is_refusal, split_address};

#[test]
fn ipv6_address_without_a_port_is_not_split() {
    for address in ["::1", "2001:db8::1", "2001:db8:0:0:0:0:0:1", "[::1]"] {
        assert_eq!(split_address(address), None, "{address}");
    }
    assert_eq!(split_address("[2001:db8::1]:7400"), Some(("2001:db8::1", 7400)));
    assert_eq!(split_address("c1.example:7400"), Some(("c1.example", 7400)));
}

#[test]
fn rejection_by_the_network_is_no_refusal() {
    // `EPERM` from a local firewall, and `EACCES` from an ICMP message or a route.
    for code in [1, 13] {
        let error = io::Error::from_raw_os_error(code);
        assert_eq!((error.kind(), is_refusal(&error)), (io::ErrorKind::PermissionDenied, false));
    }
    assert!(is_refusal(&io::Error::new(io::ErrorKind::PermissionDenied, "another cluster")));
}
