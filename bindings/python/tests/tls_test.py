"""The TLS library's state is the whole process's, so a handshake must not meet a fork or an exit."""

import http.server
import shutil
import socketserver
import ssl
import subprocess
import threading

import pytest
import stile
from support import eventually, private_host, run_program


def make_certificate(host, stem):
    cert, key = stem.with_suffix(".pem"), stem.with_suffix(".key")
    command = ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256"]
    command += ["-nodes", "-subj", "/CN=test", "-addext", f"subjectAltName=IP:{host}"]
    subprocess.run([*command, "-out", cert, "-keyout", key], check=True, capture_output=True)
    return cert, key


@pytest.fixture
def opening(tmp_path):
    """Source that defines `registry()`, which opens a new one on an etcd that serves https."""
    host = private_host()
    cert, key = make_certificate(host, tmp_path / "etcd")
    with stile.Node(stile.Config.on_host(host)) as finder_of_ports:
        lanes = finder_of_ports.address.lanes
    clients, peers = f"https://{lanes[0]}", f"http://{lanes[1]}"
    command = ["etcd", "--data-dir", tmp_path / "etcd", "--initial-cluster", f"default={peers}"]
    command += ["--listen-client-urls", clients, "--advertise-client-urls", clients]
    command += ["--listen-peer-urls", peers, "--initial-advertise-peer-urls", peers]
    command += ["--cert-file", cert, "--key-file", key]

    def answers():
        try:
            return stile.Registry([clients], ca_file=cert).list() == {}
        except stile.SystemFailure:
            return False

    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as server:
        try:
            eventually(answers)
            yield f"registry = lambda: stile.Registry(['{clients}'], ca_file='{cert}', timeout=20)"
        finally:
            server.kill()


def test_an_exit_while_daemons_shake_hands_with_etcd_is_clean(opening):
    for run in range(40):
        run_program(
            f"""
            import threading, time, stile
            {opening}
            shared = registry()
            for _ in range(16):
                threading.Thread(target=shared.wait_for, args=["nobody"], daemon=True).start()
            time.sleep({run % 10} / 1000)
            """
        )


def test_a_fork_while_other_threads_shake_hands_leaves_the_child_able_to(opening):
    run_program(
        f"""
        import os, signal, threading, time, stile
        {opening}
        until = time.monotonic() + 10

        def ask():
            while time.monotonic() < until:
                registry().list()

        for _ in range(4):
            threading.Thread(target=ask).start()
        while time.monotonic() < until:
            if (child := os.fork()) == 0:
                signal.alarm(20)
                os._exit(len(registry().list()))
            assert os.waitpid(child, 0)[1] == 0
        """
    )


def test_an_authority_that_has_been_replaced_is_not_trusted_on_a_new_connection(tmp_path):
    host = private_host()
    (cert, key), (other, _) = (make_certificate(host, tmp_path / each) for each in "ab")

    class Empty(http.server.BaseHTTPRequestHandler):  # It hangs up after each answer.
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            self.wfile.write(b'HTTP/1.0 200 OK\r\nContent-Length: 13\r\n\r\n{"header":{}}')

    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(cert, key)
    with socketserver.TCPServer((host, 0), Empty) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        trusted = shutil.copy(cert, tmp_path / "ca.pem")
        registry = stile.Registry([f"{host}:{server.server_address[1]}"], ca_file=trusted)
        assert registry.list() == {}
        shutil.copy(other, trusted)
        with pytest.raises(stile.SystemFailure, match="certificate"):
            registry.list()
        server.shutdown()
