// The part of libcurl's stable ABI that CurlClient uses. Foundation needs the library, but not its headers.
#include <stddef.h>
#include <stdint.h>

void *curl_easy_init(void);
void curl_easy_reset(void *handle);
void curl_easy_cleanup(void *handle);
int curl_easy_setopt(void *handle, int option, ...);
int curl_easy_perform(void *handle);
const char *curl_easy_strerror(int code);
void *curl_slist_append(void *list, const char *text);
void curl_slist_free_all(void *list);

enum {
  CURLOPT_NOPROGRESS = 43, CURLOPT_FOLLOWLOCATION = 52, CURLOPT_POSTFIELDSIZE = 60, CURLOPT_HTTP_VERSION = 84,
  CURLOPT_NOSIGNAL = 99, CURLOPT_WRITEDATA = 10001, CURLOPT_URL = 10002, CURLOPT_HTTPHEADER = 10023,
  CURLOPT_HEADERDATA = 10029, CURLOPT_XFERINFODATA = 10057, CURLOPT_COPYPOSTFIELDS = 10165,
  CURLOPT_PROTOCOLS_STR = 10318, CURLOPT_WRITEFUNCTION = 20011, CURLOPT_HEADERFUNCTION = 20079,
  CURLOPT_XFERINFOFUNCTION = 20219, CURLOPT_SUPPRESS_CONNECT_HEADERS = 265, CURL_HTTP_VERSION_1_1 = 2,
};

typedef size_t (*curl_write_callback)(char *bytes, size_t size, size_t count, void *context);
typedef int (*curl_xferinfo_callback)(void *context, int64_t, int64_t, int64_t, int64_t);

// Swift cannot call the variadic `curl_easy_setopt`. A negative `body_size` makes it a GET request.
static inline int perform_request(void *handle, const char *url, void *headers, const void *body, long body_size,
                                  long follows_redirects, void *context, curl_write_callback on_header,
                                  curl_write_callback on_chunk, curl_xferinfo_callback on_progress) {
  curl_easy_reset(handle);
  curl_easy_setopt(handle, CURLOPT_URL, url);
  curl_easy_setopt(handle, CURLOPT_PROTOCOLS_STR, "http,https");
  curl_easy_setopt(handle, CURLOPT_HTTP_VERSION, (long)CURL_HTTP_VERSION_1_1);
  curl_easy_setopt(handle, CURLOPT_HTTPHEADER, headers);
  curl_easy_setopt(handle, CURLOPT_FOLLOWLOCATION, follows_redirects);
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle, CURLOPT_SUPPRESS_CONNECT_HEADERS, 1L);  // A proxy's status is not the response's.
  curl_easy_setopt(handle, CURLOPT_NOPROGRESS, 0L);
  curl_easy_setopt(handle, CURLOPT_HEADERFUNCTION, on_header);
  curl_easy_setopt(handle, CURLOPT_HEADERDATA, context);
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, on_chunk);
  curl_easy_setopt(handle, CURLOPT_WRITEDATA, context);
  curl_easy_setopt(handle, CURLOPT_XFERINFOFUNCTION, on_progress);
  curl_easy_setopt(handle, CURLOPT_XFERINFODATA, context);
  if (body_size >= 0) {
    curl_easy_setopt(handle, CURLOPT_POSTFIELDSIZE, body_size);
    curl_easy_setopt(handle, CURLOPT_COPYPOSTFIELDS, body_size ? body : "");
  }
  return curl_easy_perform(handle);
}
