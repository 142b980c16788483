#include "app/api/gate.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include "app/api/built_in.h"
#include "app/api/preconditions.h"
#include "app/api/revoked_tokens.h"

namespace lockstep {
namespace {

using enum ApiFailure::Status;

constexpr size_t kPlacesOfASite = 8;
/// Of the server's connections. The last third is for sites that have no other call under way.
constexpr size_t kPlacesOfAllSites = 384;
constexpr size_t kPlacesForFurtherCalls = 256;
constexpr size_t kPlacesOfAnOperator = 32;

/// No cookie logs anyone in, so a page from elsewhere, such as the wall, may call with a token.
HttpResponse finished(HttpResponse response) {
  response.headers.insert(
      response.headers.end(),
      {{"Access-Control-Allow-Origin", "*"},
       {"Access-Control-Expose-Headers", "Retry-After"},
       {"Date", fmt::format("{:%a, %d %b %Y %H:%M:%S} GMT",
                            fmt::gmtime(utc_now().time_since_epoch() / 1s))},
       {"X-Content-Type-Options", "nosniff"},
       {"Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'"}});
  if (response.status == kNoLogin) response.headers.emplace_back("WWW-Authenticate", "Bearer");
  if (response.status == kTooMany || response.status == kUnavailable)
    response.headers.emplace_back("Retry-After", "2");
  return response;
}

std::optional<HttpResponse> without_login(const HttpRequest& head) {
  if (head.method == "OPTIONS")
    return HttpResponse{.status = 204,
                        .headers = {{"Access-Control-Allow-Headers", "Authorization, Content-Type"},
                                    {"Access-Control-Max-Age", "600"}}};
  const std::string name = head.path.size() <= 1 ? "index.html" : head.path.substr(1);
  const std::optional<std::string_view> text = built_in_file(name);
  if (!text || name.ends_with(".json") || (head.method != "GET" && head.method != "HEAD"))
    return std::nullopt;
  return HttpResponse{.content_type = content_type_of_page(name), .body = std::string(*text)};
}

/// Sites hold no operator up, and their reports hold up no site's page.
HttpsHandler::Lane lane_of(const ApiToken& token, const ApiEndpoint& endpoint) {
  using enum HttpsHandler::Lane;
  if (token.role != TokenRole::kSite) return kMain;
  return std::string_view(endpoint.name) == "report" ? kSlow : kQuick;
}

}  // namespace

HttpResponse ApiGate::refusal(int status, const std::string& why) {
  return finished(json_response(failure_json(status, why), status));
}

ApiToken ApiGate::log_in(const HttpRequest& request) {
  try {
    return backend_.tokens.log_in(request.bearer_token(), utc_now());
  } catch (const ApiFailure& failure) {
    events_.report({Severity::kWarning,
                    "login_refused",
                    failure.what(),
                    {{"from", request.peer.to_string()}}});
    throw;
  } catch (const std::runtime_error& error) {
    events_.report({Severity::kError, "login_failed", error.what()});
    throw ApiFailure(kUnavailable, "the API cannot read that token's file");
  }
}

std::shared_ptr<const ApiToken> ApiGate::take_place(const ApiToken& token) {
  size_t own = 0;
  size_t of_sites = 0;
  std::erase_if(places_, [&](const std::weak_ptr<const ApiToken>& place) {
    const std::shared_ptr<const ApiToken> holder = place.lock();
    if (holder && holder->name == token.name) ++own;
    if (holder && holder->role == TokenRole::kSite) ++of_sites;
    return !holder;
  });
  const bool is_site = token.role == TokenRole::kSite;
  if (own >= (is_site ? kPlacesOfASite : kPlacesOfAnOperator))
    throw ApiFailure(kTooMany, "too many requests are under way; wait for their answers");
  if (is_site && of_sites >= (own == 0 ? kPlacesOfAllSites : kPlacesForFurtherCalls))
    throw ApiFailure(kUnavailable, "the API is busy with other sites' requests");
  auto place = std::make_shared<const ApiToken>(token);
  places_.push_back(place);
  return place;
}

std::variant<HttpResponse, HttpsHandler::Job> ApiGate::receive(const HttpRequest& head) {
  if (std::optional<HttpResponse> page = without_login(head)) return finished(*std::move(page));
  try {
    const ApiToken token = log_in(head);
    std::string allowed;
    for (const ApiEndpoint& endpoint : api_endpoints()) {
      if (!head.path.starts_with(kApiPrefix) ||
          head.path.substr(kApiPrefix.size()) != endpoint.name)
        continue;
      allowed += fmt::format("{}{}", allowed.empty() ? "" : ", ", endpoint.method);
      if (endpoint.method != (head.method == "HEAD" ? "GET" : head.method)) continue;
      if (!endpoint.admits(token))
        return noted(token.name, head,
                     refusal(kForbidden, fmt::format("this needs {}", endpoint.needed_token())));
      return Job{endpoint.method == "GET" ? 0 : endpoint.longest_body,
                 [this, &endpoint, place = take_place(token)](const HttpRequest& request) {
                   return noted(place->name, request, answer(endpoint, request));
                 },
                 lane_of(token, endpoint)};
    }
    if (allowed.empty())
      return refusal(kNotFound, "there is no such path; /v1/openapi.json lists them");
    HttpResponse response = refusal(kWrongMethod, "this path does not take that method");
    response.headers.emplace_back("Allow", allowed);
    return response;
  } catch (const ApiFailure& failure) {
    return refusal(failure.status, failure.what());
  }
}

HttpResponse ApiGate::answer(const ApiEndpoint& endpoint, const HttpRequest& request) {
  try {
    // The token may have been revoked while its body came.
    ApiToken token = log_in(request);
    backend_.log.refuse_if_revoked();
    refuse_unless_known_good(backend_.log, token);
    const ApiCall call{backend_, std::move(token), arguments_of(request, endpoint.fields),
                       request.is_awaited};
    if (call.given.contains("after")) {
      backend_.log.read(DeskRequest::Kind::kSettle,
                        std::bind_front(require_preconditions, std::cref(call)));
    }
    return finished(endpoint.answer(call));
  } catch (const ApiFailure& failure) {
    return refusal(failure.status, failure.what());
  } catch (const std::exception& error) {
    return refusal(kBroken, error.what());
  }
}

HttpResponse ApiGate::noted(const std::string& token, const HttpRequest& request,
                            HttpResponse response) {
  if (request.method != "POST" && response.status != kBroken) return response;
  const Json body = Json::parse(response.body);
  const std::string said = body.value("summary", body.value("error", body.value("name", "")));
  events_.report({Severity::kInfo,
                  "request",
                  fmt::format("{} by {}: {} {:.300}", request.path, token, response.status, said),
                  {{"token", token},
                   {"path", request.path},
                   {"status", std::int64_t{response.status}},
                   {"from", request.peer.to_string()}}});
  return response;
}

}  // namespace lockstep
