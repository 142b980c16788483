#include "app/plan/site_pages.h"

#include <fmt/format.h>

#include <algorithm>

#include "app/keys/files.h"
#include "app/plan/names.h"
#include "app/plan/plan_rights.h"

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
      std::vector<std::string> granted;
      for (const std::string& feed : host->feeds) {
        const std::vector<Period> periods = rights_.periods(node_id(host->name), feed);
        if (periods.empty()) continue;
        granted.push_back(feed);
        if (!example) example = feed;
        for (const Period& period : periods)
          feeds += fmt::format("| {} | {} | {} |\n", host->name, feed, when(period));
      }
      installs += fmt::format("- Put the files of the folder `{}` into `/etc/lockstep/` on {}\n",
                              host->name,
                              host->public_key ? "the host that has its `node.secret`."
                                               : "one host. Its `node.key` is a secret.");
      matches += match_rows(*host);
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

 private:
  [[nodiscard]] std::string match_rows(const PlannedHost& host) const {
    std::string rows;
    for (const Rights::Match& match : plan_.matches) {
      std::vector<std::string> feeds = match.feeds;
      std::erase_if(feeds, [&](const std::string& feed) {
        return !contains(host.feeds, feed) ||
               !rights_.allows_some(node_id(host.name), feed, match.own_time());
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
