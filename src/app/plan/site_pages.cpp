#include "app/plan/site_pages.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "app/keys/files.h"
#include "app/plan/names.h"
#include "app/plan/plan_rights.h"
#include "core/base/taker_name.h"

namespace lockstep {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kHeading = "# Lockstep at ";

constexpr std::string_view kPage = R"({heading}{site}, for {set}

## Install

Install the package `lockstep` on Debian 12, or run its container image; both come for amd64 and arm64. Give each
host two dedicated cores, and a line of at least 1.4 times its feeds. The manual's `your-site.md` has the commands.

{hosts}
## Allow

Each host sends UDP to these addresses, and takes their answers. It may be behind NAT.

{addresses}
## Feeds

Dates are the plan's. A right that is given or moved on the day reaches your hosts by itself.

{feeds}{matches}
## Ports

{ports}
To name your own decoders, write `/etc/lockstep/local.toml` and reload. It wins over this table.

```toml
[feeds."{example}"]
outputs = ["udp://127.0.0.1:6000"]
```
)";

constexpr std::string_view kTakersPage = R"({heading}{site}, for {set}

**This page holds your passphrase. Keep it to those who set up your receivers.**

## Call

Set your receiver to SRT, as a caller, with the passphrase {passphrase} and the stream id `{site}`. That is your channel,
which carries each of your matches in turn. For one feed alone, use the stream id `{site}/FEED`.

{calls}
Try it with:

```sh
ffplay '{url}'
```

- You may have {receivers} at once at each hub. Call from {allowed}.
- Every hub sends the same frames at the same time. If you have several, keep a receiver on each.
- Connect before kick-off, so that we can see that you are ready. Nothing comes until your right begins.
- The connection is closed when your right ends. Have your receiver call again by itself.
- The latency is {latency} ms, unless you ask for more. Ask for four times your round trip.

## Feeds

Dates are the plan's. A right that is given or moved on the day needs no change at your end.

{selections}
{feeds}{matches})";

/// A table's cell that shows `text` as it is.
std::string code_cell(std::string_view text) {
  std::string cell;
  for (const char letter : text) {
    if (letter == '|') cell += '\\';
    cell += letter == '`' || std::iscntrl(static_cast<unsigned char>(letter)) != 0 ? ' ' : letter;
  }
  return "`" + cell + "`";
}

std::string table(std::string_view columns, const std::string& rows, std::string_view if_empty) {
  return rows.empty() ? std::string(if_empty)
                      : fmt::format("{}\n| --- | --- | --- |\n{}", columns, rows);
}

std::string when(const Period& period) {
  const std::string text = period_text(period);
  return text.empty() ? "always" : text.substr(1);
}

std::string allowed_text(const std::vector<Subnet>& allowed) {
  std::string text;
  for (const Subnet& subnet : allowed)
    text += (text.empty() ? "" : " or ") + code_cell(subnet.to_string());
  return text.empty() ? "any address" : text;
}

std::string selection_line(const std::string& feed, const TrackSelection& selection) {
  return fmt::format(
      "- Of {} you get {}, with {}.\n", feed,
      selection.program == 0 ? "every program" : fmt::format("program {}", selection.program),
      selection.audio.empty() ? "all sound"
                              : fmt::format("sound in {}", fmt::join(selection.audio, ", ")));
}

class PageWriter {
 public:
  explicit PageWriter(const Plan& plan) : plan_(plan), rights_(table_to_sign(plan)) {
    for (const PlannedHost& host : plan.hosts) {
      if (host.role == Role::kEdge) continue;
      for (const HostPort& place : host.addresses)
        addresses_ += fmt::format("- {}\n", code_cell(place.to_string()));
    }
  }

  [[nodiscard]] std::string page(std::span<const PlannedHost* const> hosts) const {
    std::string installs;
    std::string feeds;
    std::string matches;
    std::string ports;
    std::optional<std::string> example;
    for (const PlannedHost* host : hosts) {
      const std::vector<std::string> granted = add_feed_rows(host->name, *host, feeds);
      if (!example && !granted.empty()) example = granted.front();
      installs += fmt::format("- Put the files of the folder `{}` into `/etc/lockstep/` on {}\n",
                              host->name,
                              host->public_key ? "the host that has its `node.secret`."
                                               : "one host. Its `node.key` is a secret.");
      matches += match_rows(host->name, *host);
      ports += port_rows(*host, granted);
    }
    return fmt::format(
        kPage, fmt::arg("heading", kHeading), fmt::arg("site", hosts.front()->site),
        fmt::arg("set", plan_.name), fmt::arg("hosts", installs), fmt::arg("addresses", addresses_),
        fmt::arg("feeds", table("| host | feed | yours |", feeds, "You have no feed yet.\n")),
        fmt::arg("matches", table("\n| host | match | time |", matches, "")),
        fmt::arg("ports", table("| host | for | address |", ports, "The plan names none.\n")),
        fmt::arg("example", example.value_or("NAME")));
  }

  [[nodiscard]] std::string page(const std::string& site, const PlannedTaker& taker) const {
    const StreamUrl& stream = taker.served.channel;
    std::string calls;
    std::string feeds;
    std::string matches;
    std::string first_url;
    std::set<std::string> selections;
    for (const PlannedHost& hub : plan_.hosts) {
      if (!taker.addresses.contains(hub.name)) continue;
      const std::string address = taker.addresses.at(hub.name).to_string();
      const std::string url =
          fmt::format("srt://{}?streamid={}&passphrase={}", address, site, stream.passphrase);
      calls += fmt::format("| {} | {} | {} |\n", hub.name, code_cell(address), code_cell(url));
      if (first_url.empty()) first_url = url;
      for (const std::string& feed : add_feed_rows(taker_name(site, hub.name), hub, feeds))
        selections.insert(selection_line(feed, taker.served.stream_of(feed).selection));
      matches += match_rows(taker_name(site, hub.name), hub);
    }
    std::erase(first_url, '\'');
    return fmt::format(
        kTakersPage, fmt::arg("heading", kHeading), fmt::arg("site", site),
        fmt::arg("set", plan_.name), fmt::arg("passphrase", code_cell(stream.passphrase)),
        fmt::arg("calls", table("| hub | UDP address | URL |", calls, "")),
        fmt::arg("url", first_url),
        fmt::arg("receivers", fmt::format("{} receiver{}", stream.most_receivers,
                                          stream.most_receivers == 1 ? "" : "s")),
        fmt::arg("allowed", allowed_text(stream.allowed)),
        fmt::arg("latency", stream.latency / 1ms),
        fmt::arg("feeds", table("| hub | feed | yours |", feeds, "You have no feed yet.\n")),
        fmt::arg("selections", fmt::join(selections, "")),
        fmt::arg("matches", table("\n| hub | match | time |", matches, "")));
  }

 private:
  /// `holder` is `host`, or a taker there. Returns the feeds that it has a right to.
  std::vector<std::string> add_feed_rows(const std::string& holder, const PlannedHost& host,
                                         std::string& rows) const {
    std::vector<std::string> granted;
    for (const std::string& feed : host.feeds) {
      const std::vector<Period> periods = rights_.periods(node_id(holder), feed);
      if (!periods.empty()) granted.push_back(feed);
      for (const Period& period : periods)
        rows += fmt::format("| {} | {} | {} |\n", host.name, feed, when(period));
    }
    return granted;
  }

  [[nodiscard]] std::string match_rows(const std::string& holder, const PlannedHost& host) const {
    std::string rows;
    for (const Rights::Match& match : plan_.matches) {
      std::vector<std::string> feeds = match.feeds;
      std::erase_if(feeds, [&](const std::string& feed) {
        return !contains(host.feeds, feed) ||
               !rights_.allows_some(node_id(holder), feed, match.own_time());
      });
      if (feeds.empty()) continue;
      rows += fmt::format("| {} | {}, on {} | {} |\n", host.name, match.name,
                          fmt::join(feeds, ", "), when(match.period));
    }
    return rows;
  }

  static std::string port_rows(const PlannedHost& host, const std::vector<std::string>& granted) {
    std::string rows;
    for (const PlannedPort& port : host.ports) {
      if (port.is_output && !contains(granted, port.use)) continue;
      rows += fmt::format("| {} | {} | {} |\n", host.name, port.use, code_cell(port.address));
    }
    return rows;
  }

  const Plan& plan_;
  RightsIndex rights_;
  std::string addresses_;
};

}  // namespace

std::map<std::string, std::string> site_pages(const Plan& plan) {
  std::map<std::string, std::vector<const PlannedHost*>> sites;
  for (const PlannedHost& host : plan.hosts) {
    if (host.role == Role::kEdge) sites[host.site].push_back(&host);
  }
  const PageWriter writer(plan);
  std::map<std::string, std::string> pages;
  for (const auto& [site, hosts] : sites) pages[site] = writer.page(hosts);
  for (const auto& [site, taker] : plan.takers) pages[site] = writer.page(site, taker);
  return pages;
}

void write_site_pages(const Plan& plan, const fs::path& folder) {
  const std::map<std::string, std::string> pages = site_pages(plan);
  fs::create_directories(folder);
  for (const fs::path& file : fs::directory_iterator(folder)) {
    if (!pages.contains(file.stem()) && text_or_nothing(file).starts_with(kHeading))
      fs::remove(file);
  }
  for (const auto& [site, page] : pages) {
    const fs::path file = folder / (site + ".md");
    if (text_or_nothing(file) != page) write_whole(file, page, IfExists::kReplace);
  }
}

}  // namespace lockstep
