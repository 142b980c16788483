#include "os/http/request_parser.h"

#include <algorithm>
#include <boost/beast/http/basic_parser.hpp>

namespace lockstep {
namespace {

namespace http = boost::beast::http;
using Error = boost::beast::error_code;
using Text = boost::beast::string_view;

class Parser final : public http::basic_parser<true> {
 public:
  explicit Parser(HttpRequest& request) : request_(request) {
    request_.headers.clear();
    request_.body.clear();
    header_limit(kMaxRequestBytes);
    body_limit(kMaxRequestBytes);
    eager(true);
  }

  /// We never send "Connection: keep-alive", so an HTTP/1.0 client waits for us to close.
  [[nodiscard]] bool stays_open() const { return version_ > 10 && keep_alive(); }

 private:
  void on_request_impl(http::verb, Text method, Text target, int version, Error&) override {
    // HTTP/1.1 lets a client give the whole URL, as proxies may.
    if (const size_t host = target.find("://"); !target.starts_with('/') && host != Text::npos) {
      target.remove_prefix(std::min(target.find('/', host + 3), target.size()));
    }
    const size_t mark = std::min(target.find('?'), target.size());
    request_.method = std::string_view(method);
    request_.path = std::string_view(target.substr(0, mark));
    request_.query = std::string_view(target.substr(std::min(mark + 1, target.size())));
    version_ = version;
  }
  void on_field_impl(http::field, Text name, Text value, Error&) override {
    std::string& key = request_.headers.emplace_back(name, value).first;
    std::ranges::transform(key, key.begin(), [](char letter) {
      return letter >= 'A' && letter <= 'Z' ? static_cast<char>(letter - 'A' + 'a') : letter;
    });
  }
  size_t on_body_impl(Text body, Error&) override {
    request_.body += std::string_view(body);
    return body.size();
  }
  size_t on_chunk_body_impl(std::uint64_t, Text body, Error& error) override {
    return on_body_impl(body, error);
  }
  void on_response_impl(int, Text, int, Error&) override {}
  void on_header_impl(Error&) override {}
  void on_body_init_impl(const boost::optional<std::uint64_t>&, Error&) override {}
  void on_chunk_header_impl(std::uint64_t, Text, Error&) override {}
  void on_finish_impl(Error&) override {}

  HttpRequest& request_;
  int version_ = 0;
};

}  // namespace

ParsedRequest parse_request(std::string_view input, HttpRequest& request) {
  using State = ParsedRequest::State;
  input = input.substr(0, kMaxRequestBytes);
  Parser parser(request);
  Error error;
  const size_t size = parser.put(boost::asio::const_buffer(input.data(), input.size()), error);
  if (error == http::error::header_limit || error == http::error::body_limit) {
    return {State::kTooLarge};
  }
  if (error && error != http::error::need_more) return {State::kMalformed};
  if (parser.is_done()) return {State::kWhole, size, parser.stays_open()};
  return {input.size() < kMaxRequestBytes ? State::kIncomplete : State::kTooLarge};
}

}  // namespace lockstep
