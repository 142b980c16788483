#pragma once

#include <semaphore>
#include <set>

#include "app/api/canvass.h"
#include "app/api/failure.h"
#include "app/api/fields.h"
#include "app/api/remote_log.h"
#include "app/api/tokens.h"
#include "app/status/overview.h"

namespace lockstep {

/// What the sources' status ports say, each by itself and all under one headline.
struct SourcesStatus {
  std::vector<PortView> ports;
  Json overview;
};

/// What all requests share.
struct ApiBackend {
  static constexpr Duration kWaitForStatus = 3s;

  explicit ApiBackend(ApiSettings given) : settings(std::move(given)) {}

  const ApiSettings settings;
  const TokenStore tokens{settings.state_dir};
  RemoteLog log{settings};
  Recent<SourcesStatus> status{1500ms};
  // Only that one's fetches use these two.
  Canvass<Json> status_ports{settings.status_ports.size(), 2 * kWaitForStatus};
  std::vector<Json> last_feeds = std::vector<Json>(settings.status_ports.size(), Json::array());
  /// For commands that run as processes. Sites have their own, so that they hold no operator up.
  std::counting_semaphore<> sites_processes{2};
  std::counting_semaphore<> operators_processes{2};
  /// By the hash of a site's name, so that no site has both of those places.
  std::array<std::mutex, 256> sites_turns;
  /// Guards the SentPlan.
  std::timed_mutex plan_turns;
};

/// One request, whose token and fields have been checked.
struct ApiCall {
  ApiBackend& backend;
  ApiToken token;
  Json given;
  /// Whether the caller still waits. Nothing is proposed for one that has hung up.
  std::function<bool()> is_awaited;

  /// Each is empty if the field is not given.
  [[nodiscard]] std::string text(const char* name) const { return given.value(name, ""); }
  [[nodiscard]] bool flag(const char* name) const { return given.value(name, false); }
  [[nodiscard]] std::uint64_t number(const char* name) const {
    return given.value(name, std::uint64_t{});
  }
  /// Each once, in the order given.
  [[nodiscard]] std::vector<std::string> names(const char* name) const {
    std::set<std::string> seen;
    std::vector<std::string> list;
    for (const std::string& one : given.value(name, std::vector<std::string>{})) {
      if (seen.insert(one).second) list.push_back(one);
    }
    return list;
  }
  [[nodiscard]] std::optional<UtcTime> date(const char* name) const {
    return parse_date(text(name));
  }
  [[nodiscard]] std::optional<Duration> length(const char* name) const {
    if (!given.contains(name)) return std::nullopt;
    return failing_as(ApiFailure::kBadRequest, [&] { return length_of(text(name)); });
  }

  void refuse_both(const std::string& one, const std::string& other) const {
    if (given.contains(one) && given.contains(other))
      throw ApiFailure(ApiFailure::kBadRequest, "give " + one + " or " + other + ", but not both");
  }
};

/// `key` is the setting's name in the API's file.
void require_setting(const auto& setting, const std::string& key) {
  if (setting.empty())
    throw ApiFailure(ApiFailure::kNotConfigured, "the API's file names no " + key);
}

inline HttpResponse json_response(const Json& body, int status = 200) {
  return {status, "application/json", json_text(body) + '\n'};
}

inline Json failure_json(int status, const std::string& why) {
  const bool is_unknown = status == ApiFailure::kUnknown || status == ApiFailure::kBroken;
  return {{"outcome", is_unknown                       ? "unknown"
                      : status == ApiFailure::kPartial ? "partial"
                                                       : "refused"},
          {"error", why}};
}

/// The log of decisions has this and a token's name as an entry's remark.
inline constexpr std::string_view kTokenRemark = "by the token ";

}  // namespace lockstep
