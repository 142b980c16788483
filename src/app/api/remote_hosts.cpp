#include "app/api/remote_hosts.h"

#include "app/console/visit.h"

namespace lockstep::api {
namespace {

constexpr std::uint64_t kUsualLines = 100;
constexpr std::uint64_t kMostLines = 10'000;

ApiFailure::Status status_of(RemoteAnswer::Kind kind) {
  using enum RemoteAnswer::Kind;
  if (kind == kSilent) return ApiFailure::kUnavailable;
  if (kind == kNotAllowed) return ApiFailure::kForbidden;
  return kind == kUnknown ? ApiFailure::kUnknown : ApiFailure::kRefused;
}

}  // namespace

HttpResponse call_host(RemoteAction action, const ApiCall& call) {
  const ApiSettings& settings = call.backend.settings;
  const std::uint64_t lines = call.given.contains("lines") ? call.number("lines") : kUsualLines;
  const RemoteRequest request{call.text("host"), action,
                              static_cast<std::uint32_t>(std::min(lines, kMostLines)),
                              std::string(kTokenRemark) + call.token.name};
  const RemoteAnswer answer = failing_as(ApiFailure::kUnavailable, [&] {
    return DeskVisit(settings.load_key(), settings.servers).call_host(request);
  });
  const bool is_done = answer.kind == RemoteAnswer::Kind::kDone;
  if (action == RemoteAction::kDoctor && (is_done || answer.kind == RemoteAnswer::Kind::kFailed))
    return json_response({{"passed", is_done}, {"text", answer.text}});
  if (!is_done) throw ApiFailure(status_of(answer.kind), request.host + ": " + answer.text);
  return json_response({{"outcome", "done"}, {"text", answer.text}});
}

}  // namespace lockstep::api
