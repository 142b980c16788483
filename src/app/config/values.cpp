#include "app/config/values.h"

#include <fmt/core.h>

#include <algorithm>

#include "app/config/units.h"

namespace lockstep {
namespace {

constexpr double kLeastBitRate = 100e3;
constexpr double kMostBitRate = 1e12;

}  // namespace

std::optional<Duration> read_duration(const Setting& setting, Duration least, Duration most) {
  const auto duration = parse_duration(setting.node().value_or(std::string_view{}));
  if (duration && *duration >= least && *duration <= most) return duration;
  setting.reject(fmt::format("a time from {} ms to {} s, with its unit and in quotes", to_ms(least),
                             to_seconds(most)));
  return std::nullopt;
}

std::optional<double> read_bit_rate(const Setting& setting) {
  const auto rate = parse_bit_rate(setting.node().value_or(std::string_view{}));
  if (rate && *rate >= kLeastBitRate && *rate <= kMostBitRate) return rate;
  setting.reject("a rate from 100 kbps to 1000 Gbps, with its unit and in quotes");
  return std::nullopt;
}

std::optional<HostPort> read_peer(const Setting& setting) {
  auto place = HostPort::parse(setting.node().value_or(std::string_view{}));
  if (place && place->port != 0 && !(place->numeric() == Address{.port = place->port}) &&
      !(place->numeric() == Address::v4(0, place->port))) {
    return place;
  }
  setting.reject(R"("HOST:PORT", with an IPv6 address in brackets)");
  return std::nullopt;
}

Address look_up(std::string_view key, const HostPort& place) {
  try {
    const std::vector<Address> addresses = resolve(place);
    const auto v4 = std::ranges::find_if(addresses, &Address::is_v4);
    return v4 == addresses.end() ? addresses.front() : *v4;
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(
        fmt::format("{}: {}; check the name, or give the address", key, error.what()));
  }
}

std::optional<HostPort> read_listen(const Setting& setting, std::string_view default_host) {
  std::string text = setting.node().value_or(std::string{});
  if (const auto port = setting.node().value_exact<std::int64_t>()) text = std::to_string(*port);
  auto place = HostPort::parse(
      text.find(':') == std::string::npos ? fmt::format("{}:{}", default_host, text) : text);
  if (!place) {
    setting.reject(R"(a port up to 65535 or "HOST:PORT", with an IPv6 address in brackets)");
  }
  return place;
}

}  // namespace lockstep
