#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "core/base/address.h"

namespace lockstep {

struct HttpRequest {
  /// The server answers a HEAD like a GET, and leaves out the body itself.
  std::string method;
  /// As sent, without the query.
  std::string path;
  std::string query;
  /// The names are in lower case.
  std::vector<std::pair<std::string, std::string>> headers;
  std::string body;
  Address peer;
  /// Whether the client still waits. Only an HttpsServer sets it, for as long as the job runs.
  std::function<bool()> is_awaited;

  /// Empty if there is none; `name` is in lower case.
  [[nodiscard]] std::string_view header(std::string_view name) const;
  /// From the query, percent-decoded.
  [[nodiscard]] std::optional<std::string> parameter(std::string_view name) const;
  /// From "Authorization: Bearer TOKEN"; empty if there is none.
  [[nodiscard]] std::string_view bearer_token() const;
};

struct HttpResponse {
  int status = 200;
  std::string content_type = "text/plain; charset=utf-8";
  std::string body;
  /// Without a Cache-Control among them, the response is "no-store".
  std::vector<std::pair<std::string, std::string>> headers;

  /// The status line and the headers, for a body of `length` bytes or, without one, for a body
  /// that lasts until the connection closes.
  [[nodiscard]] std::string head(std::optional<size_t> length) const;
};

/// By the name of a script, a style sheet or a page.
std::string content_type_of_page(std::string_view name);

/// Takes no less time when an early character differs.
bool same_secret(std::string_view offered, std::string_view secret);

/// For a body with "Content-Encoding: gzip".
std::string gzip(std::string_view text);

}  // namespace lockstep
