#include "app/config/lines.h"

#include <fmt/core.h>
#include <net/if.h>

#include <algorithm>

#include "app/config/values.h"

namespace lockstep {
namespace {

std::optional<Address> as_address(const std::string& text) {
  const std::optional<Address> address = HostPort{text, 0}.numeric();
  const bool means_every = address == Address{} || address == Address::v4(0, 0);
  return means_every ? std::nullopt : address;
}

/// Starting with a letter keeps a mistyped address from passing for an interface that is to come.
bool is_interface_name(const std::string& text) {
  const auto is_allowed = [](unsigned char c) {
    return std::isgraph(c) != 0 && c != '/' && c != ':';
  };
  return !text.empty() && text.size() < IFNAMSIZ && std::ranges::all_of(text, is_allowed) &&
         std::isalpha(static_cast<unsigned char>(text.front())) != 0;
}

LineConfig read_place(const Setting& setting, bool takes_address, bool takes_interface) {
  const std::optional<std::string> text = setting.text();
  if (!text) return {};
  LineConfig line{.place = *text, .settings = {.name = *text}};
  if (const auto address = as_address(*text); address && takes_address) {
    line.place = *address;
  } else if (!takes_interface) {
    setting.reject("one of this host's IP addresses, with no port");
  } else if (!is_interface_name(*text)) {
    setting.reject(takes_address ? "IP addresses with no port, or names of network interfaces"
                                 : "the name of a network interface");
  }
  return line;
}

LineConfig read_line(const Setting& item) {
  if (!item.node().is_table()) return read_place(item, true, true);
  Section section(item);
  const auto address = section.find("address", R"("192.0.2.7")");
  const auto interface = section.find("interface", R"("eth1")");
  LineConfig line;
  if (address.has_value() == interface.has_value()) {
    item.complain("a line takes either an address or an interface");
  } else {
    line = read_place(address ? *address : *interface, address.has_value(), interface.has_value());
  }
  if (const auto setting = section.find("name", R"("fibre")")) {
    const std::optional<std::string> name = setting->text();
    if (name && !is_valid_name(*name)) setting->reject(kNameRule);
    line.settings.name = name.value_or("");
  }
  if (const auto setting = section.find("costly", "true")) {
    line.settings.costly = setting->flag().value_or(false);
  }
  if (const auto setting = section.find("uplink", R"("20 Mbps")")) {
    line.settings.uplink_bps = read_bit_rate(*setting);
  }
  if (const auto setting = section.find("downlink", R"("50 Mbps")")) {
    line.settings.downlink_bps = read_bit_rate(*setting);
  }
  if (const auto setting = section.find("public_address", R"("203.0.113.7:7000")")) {
    line.public_name = read_peer(*setting);
  }
  section.reject_unknown_keys();
  return line;
}

}  // namespace

std::vector<LineConfig> read_lines(const Setting& setting) {
  std::vector<LineConfig> lines;
  for (const Setting& item : setting.items()) {
    LineConfig line = read_line(item);
    const auto repeats = [&](const LineConfig& other) {
      return other.place == line.place || other.settings.name == line.settings.name;
    };
    if (!line.settings.name.empty() && std::ranges::any_of(lines, repeats)) {
      item.complain("this line has the name or the place of an earlier one");
    }
    lines.push_back(std::move(line));
  }
  if (lines.empty() || lines.size() > kMaxLines) {
    setting.reject(fmt::format("a list of 1 to {} lines", kMaxLines));
  }
  return lines;
}

std::vector<LinePlace> places_of(const std::vector<LineConfig>& lines) {
  std::vector<LinePlace> places(lines.size());
  std::ranges::transform(lines, places.begin(), &LineConfig::place);
  return places;
}

}  // namespace lockstep
