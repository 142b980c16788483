#include "os/tunnel/settings.h"

namespace lockstep {
namespace {

std::optional<HostPort> peer_in(std::string_view text) {
  std::optional<HostPort> place = HostPort::parse(text);
  return place && !place->host.empty() && place->port != 0 ? place : std::nullopt;
}

}  // namespace

std::optional<TunnelTarget> TunnelTarget::parse(std::string_view text) {
  const size_t slash = text.rfind('/');
  if (slash == std::string_view::npos) return {};
  const std::optional<HostPort> server = peer_in(text.substr(0, slash));
  const std::optional<HostPort> tcp = peer_in(std::string("host:").append(text.substr(slash + 1)));
  return server && tcp ? std::optional(TunnelTarget{*server, tcp->port}) : std::nullopt;
}

std::optional<HttpProxy> HttpProxy::parse(std::string_view text) {
  constexpr std::string_view kScheme = "http://";
  if (!text.starts_with(kScheme)) return {};
  text.remove_prefix(kScheme.size());
  if (text.ends_with('/')) text.remove_suffix(1);
  const size_t mark = text.rfind('@');
  const std::optional<HostPort> place = peer_in(text.substr(mark + 1));
  if (!place) return {};
  return HttpProxy{*place, std::string(mark == std::string_view::npos ? "" : text.substr(0, mark))};
}

}  // namespace lockstep
