#include "os/http/message.h"

#include <fmt/format.h>
#include <sodium/utils.h>
#include <zlib.h>

#include <algorithm>
#include <boost/beast/core/string.hpp>
#include <boost/beast/http/status.hpp>
#include <stdexcept>

#include "core/base/percent.h"

namespace lockstep {
namespace {

/// A line break in a value would start a header of the writer's choosing.
void append_header(std::string& head, std::string_view name, std::string_view value) {
  fmt::format_to(std::back_inserter(head), "{}: {}\r\n", name,
                 value.substr(0, value.find_first_of("\r\n")));
}

}  // namespace

std::string_view HttpRequest::header(std::string_view name) const {
  for (const auto& [key, value] : headers) {
    if (key == name) return value;
  }
  return {};
}

std::optional<std::string> HttpRequest::parameter(std::string_view name) const {
  for (std::string_view rest = query; !rest.empty();) {
    const std::string_view pair = rest.substr(0, rest.find('&'));
    rest.remove_prefix(std::min(pair.size() + 1, rest.size()));
    if (pair.substr(0, pair.find('=')) == name) {
      std::string value(pair.substr(std::min(name.size() + 1, pair.size())));
      std::ranges::replace(value, '+', ' ');
      return percent_decoded(value);
    }
  }
  return std::nullopt;
}

std::string_view HttpRequest::bearer_token() const {
  constexpr std::string_view kScheme = "Bearer ";
  const std::string_view value = header("authorization");
  if (!boost::beast::iequals(value.substr(0, kScheme.size()), kScheme)) return {};
  return value.substr(kScheme.size());
}

std::string HttpResponse::head(std::optional<size_t> length) const {
  namespace http = boost::beast::http;
  const std::string_view reason = http::obsolete_reason(http::int_to_status(status));
  std::string text = fmt::format("HTTP/1.1 {} {}\r\n", status, reason);
  append_header(text, "Content-Type", content_type);
  if (!length) {
    append_header(text, "Connection", "close");
  } else if (status != 204 && status != 304) {
    append_header(text, "Content-Length", std::to_string(*length));
  }
  bool cache_control = false;
  for (const auto& [name, value] : headers) {
    append_header(text, name, value);
    cache_control |= boost::beast::iequals(name, "Cache-Control");
  }
  if (!cache_control) append_header(text, "Cache-Control", "no-store");
  return text + "\r\n";
}

std::string content_type_of_page(std::string_view name) {
  if (name.ends_with(".js")) return "text/javascript; charset=utf-8";
  return name.ends_with(".css") ? "text/css; charset=utf-8" : "text/html; charset=utf-8";
}

bool same_secret(std::string_view offered, std::string_view secret) {
  return offered.size() == secret.size() &&
         sodium_memcmp(offered.data(), secret.data(), secret.size()) == 0;
}

std::string gzip(std::string_view text) {
  constexpr int kGzipWindowBits = 16 + MAX_WBITS;
  z_stream stream{};
  if (deflateInit2(&stream, Z_DEFAULT_COMPRESSION, Z_DEFLATED, kGzipWindowBits, 8,
                   Z_DEFAULT_STRATEGY) != Z_OK) {
    throw std::bad_alloc();
  }
  std::string packed(deflateBound(&stream, text.size()), '\0');
  stream.next_in = reinterpret_cast<Bytef*>(const_cast<char*>(text.data()));
  stream.avail_in = static_cast<uInt>(text.size());
  stream.next_out = reinterpret_cast<Bytef*>(packed.data());
  stream.avail_out = static_cast<uInt>(packed.size());
  deflate(&stream, Z_FINISH);
  packed.resize(stream.total_out);
  deflateEnd(&stream);
  return packed;
}

}  // namespace lockstep
