#include "app/config/hub.h"

#include <fmt/format.h>

#include <algorithm>

#include "app/config/values.h"
#include "core/crypto/credentials.h"

namespace lockstep {
namespace {

/// Tools read other characters in different ways.
bool is_plain(std::string_view text, std::string_view marks) {
  return std::ranges::all_of(text, [marks](unsigned char c) {
    return std::isalnum(c) != 0 || marks.find(c) != marks.npos;
  });
}

/// A list's items with commas between them, as a URL has them. Nothing if one would end the option.
std::optional<std::string> option_text(const Setting& setting) {
  std::vector<std::string> items;
  for (const Setting& item : setting.items()) {
    const auto number = item.node().value_exact<std::int64_t>();
    items.push_back(number ? std::to_string(*number) : item.node().value_or(std::string{}));
    if (items.back().empty() || !is_plain(items.back(), "-_.:/")) return std::nullopt;
  }
  if (items.empty()) return std::nullopt;
  return fmt::to_string(fmt::join(items, ","));
}

/// Gathers a taker's keys as the options of a URL, whose reader then judges each.
class TakerUrl {
 public:
  explicit TakerUrl(const HostPort& place)
      : text_(fmt::format("srt://{}?mode=listener&open=1", place.to_string())) {}

  void add(const std::optional<Setting>& setting, std::string_view rule) {
    if (!setting) return;
    const std::optional<std::string> value = option_text(*setting);
    if (!value || !add(setting->key(), *value)) setting->reject(rule);
  }

  bool add(std::string_view key, std::string_view value) {
    const std::string longer = fmt::format("{}&{}={}", text_, key, value);
    if (!parse_output_url(longer)) return false;
    text_ = longer;
    return true;
  }

  [[nodiscard]] StreamUrl url() const { return parse_output_url(text_).value_or(StreamUrl{}); }

 private:
  std::string text_;
};

/// A key that the section lacks is as in `usual`.
TrackSelection read_selection(Section& section, const HostPort& place, TrackSelection usual) {
  TakerUrl url(place);
  url.add(section.find("program", "1"), "a program's number, from 1 to 65535");
  url.add(section.find("audio", R"(["eng", "fra"])"),
          fmt::format("a list of {}", TrackSelection::kLanguageRule));
  const TrackSelection stated = url.url().selection;
  if (stated.program != 0) usual.program = stated.program;
  if (!stated.audio.empty()) usual.audio = stated.audio;
  return usual;
}

void read_feeds(const Setting& tables, const HostPort& place, HubTaker& taker) {
  for (const auto& [feed, table] : tables.entries()) {
    if (!is_valid_name(feed)) table.complain(fmt::format("a feed's name has {}", kNameRule));
    Section section(table);
    taker.selections[feed] = read_selection(section, place, taker.channel.selection);
    section.reject_unknown_keys();
  }
}

HubTaker read_taker(const std::string& name, const Setting& table, const HostPort& place) {
  Section section(table);
  TakerUrl url(place);
  url.add(section.require("passphrase", R"("10-to-79-random-letters")"),
          "10 to 79 letters, digits, dots, dashes and underscores");
  url.add(section.find("allow", R"(["192.0.2.0/24"])"),
          fmt::format("a list of 1 to 40 {}", kSubnetRule));
  url.add(section.find("receivers", "2"), fmt::format("a number from 1 to {}", kMostSrtReceivers));
  if (const auto setting = section.find("latency", R"("400 ms")")) {
    const std::optional<Duration> latency = read_duration(*setting, 20ms, 8s);
    if (latency) url.add("latency", fmt::format("{}ms", *latency / 1ms));
  }
  HubTaker taker{url.url()};
  taker.channel.site = taker.channel.stream_id = name;
  taker.channel.name += " " + name;
  taker.channel.is_hub_stream = true;
  taker.channel.selection = read_selection(section, place, {});
  if (const auto feeds = section.find("feeds", R"({ match-a = { audio = ["eng"] } })"))
    read_feeds(*feeds, place, taker);
  if (const auto setting = section.find("first_feed", R"("studio")")) {
    taker.first_feed = setting->text().value_or("none");
    if (!is_valid_name(taker.first_feed)) setting->reject("a feed's name");
  }
  section.reject_unknown_keys();
  return taker;
}

}  // namespace

StreamUrl HubTaker::stream_of(std::string_view feed) const {
  StreamUrl url = channel;
  url.stream_id.append("/").append(feed);
  url.name.append("/").append(feed);
  if (const auto own = selections.find(feed); own != selections.end()) url.selection = own->second;
  return url;
}

std::vector<HubTaker> read_hub_takers(const Setting& takers, const std::optional<Setting>& listen) {
  const std::optional<HostPort> place =
      listen ? read_listen(*listen) : HostPort::parse(kDefaultSrtListen);
  if (!place) return {};
  if (listen && TakerUrl(*place).url().port == 0) {
    listen->reject(R"(a port from 1 to 65535, or "HOST:PORT" with an address of this host)");
    return {};
  }
  std::vector<HubTaker> all;
  for (const auto& [name, table] : takers.entries()) {
    if (is_valid_name(name)) {
      all.push_back(read_taker(name, table, *place));
    } else {
      table.complain(fmt::format("a taker's name has {}", kNameRule));
    }
  }
  if (all.size() > kMostHubTakers)
    takers.complain(fmt::format("a hub serves {} at most; add another", kMostHubTakers));
  return all;
}

StreamUrl port_of(const HubTaker& taker) {
  StreamUrl port = taker.channel.srt_port();
  port.name = "the takers' srt_listen";
  return port;
}

}  // namespace lockstep
