import pytest

from fixtures.overload import start_shedding_uploads
from splitrank.gateway.admission import AdmissionController
from splitrank.gateway.https.downloads import DownloadService
from splitrank.gateway.https.messages import HttpCodec
from splitrank.protocol.refusals import RefusalError


def create_head(byte_range):
    return HttpCodec().read_request(f"GET / HTTP/1.1\r\nRange: {byte_range}\r\n\r\n".encode())[0]


@pytest.mark.parametrize(
    ("byte_range", "expected_status", "expected_range", "expected_body"),
    [
        ("bytes=2-4", 206, b"2-4/10", b"234"),
        ("bytes=7-", 206, b"7-9/10", b"789"),
        ("bytes=8-99", 206, b"8-9/10", b"89"),
        ("bytes=0-0", 206, b"0-0/10", b"0"),
        ("bytes=-3", 206, b"7-9/10", b"789"),
        ("bytes=10-", 416, b"*/10", b""),
        ("bytes=-0", 416, b"*/10", b""),
        *(
            (each, 200, b"", b"0123456789")
            for each in ("", "bytes=4-2", "bytes=0-1,3-4", "bytes=" + "9" * 5000 + "-")
        ),
    ],
    ids=lambda value: str(value)[:20],
)
def test_range_selects_the_bytes(byte_range, expected_status, expected_range, expected_body):
    response = DownloadService(AdmissionController(), 1e6).answer_download(
        create_head(byte_range), b"0123456789"
    )
    assert (int(response.head.split()[1]), response.body) == (expected_status, expected_body)
    assert response.head.partition(b"\nContent-Range: bytes ")[2].strip() == expected_range


def test_downloads_are_refused_under_overload_and_beyond_the_egress_limit():
    downloads = DownloadService(admission := AdmissionController(), bytes_per_second=1)
    start_shedding_uploads(admission)
    with pytest.raises(RefusalError, match="shed"):
        downloads.answer_download(create_head(""), bytes(1000))
    admission.end_window()
    unread = [downloads.answer_download(create_head(""), bytes(1000)) for _ in range(10)]
    unread[0].record_sent(1000)
    with pytest.raises(RefusalError, match="download_bytes_per_second"):
        downloads.answer_download(create_head(""), b"x")
