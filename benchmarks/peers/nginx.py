"""nginx answering every POST with one slate from memory: the roofline of any HTTP server on this machine."""

from pathlib import Path


def configure_static_nginx(directory: Path, port: int, slate: bytes) -> list[object]:
    """Write a tuned configuration, and return the command that runs it as one process."""
    (directory / "slate.bin").write_bytes(slate)
    return configure_nginx(
        directory,
        f"""
        sendfile on; tcp_nopush on; open_file_cache max=16;
        server {{
            listen 127.0.0.1:{port};
            root {directory};
            # The static module refuses POST; this internal redirect serves the file with status 200.
            location /v2/sync {{ error_page 418 =200 /slate.bin; return 418; }}
        }}
        """,
    )


def configure_nginx(directory: Path, http_directives: str, worker_count: int = 0) -> list[object]:
    temporary_paths = " ".join(
        f"{module}_temp_path {directory};" for module in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    )
    process_directive = f"worker_processes {worker_count}" if worker_count else "master_process off"
    path = directory / "nginx.conf"
    path.write_text(
        f"""
        daemon off; {process_directive}; pid {directory}/nginx.pid; error_log stderr crit;
        events {{ worker_connections 19000; }}
        http {{ access_log off; keepalive_requests 100000000; {temporary_paths} {http_directives}
        }}
        """
    )
    return ["nginx", "-c", path]
