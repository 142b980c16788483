#include "app/config/local_file.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/host/messages.h"

namespace lockstep {
namespace {

namespace fs = std::filesystem;

/// Two feeds must not be mixed on one address, and there too the site's choice wins.
bool is_in_the_way(const StreamUrl& planned, const std::vector<FeedConfig>& local) {
  return std::ranges::any_of(local, [&](const FeedConfig& feed) {
    return std::ranges::any_of(feed.outputs, [&](const StreamUrl& own) {
      return own == planned || own.mixes_with(planned) || own.port_contested_with(planned);
    });
  });
}

void take_outputs(Config& config, LocalOutputs local) {
  const auto is_taken = [&](const StreamUrl& url) { return is_in_the_way(url, local.feeds); };
  if (config.channel.is_local) {
    local.feeds.emplace_back().outputs = config.channel.outputs;
  } else if (std::erase_if(config.channel.outputs, is_taken) > 0) {
    config.local.cautions.emplace_back("takes the address of an output of the channel");
  }
  if (!config.takers.empty() && is_taken(port_of(config.takers.front()))) {
    config.takers.clear();
    config.local.cautions.emplace_back("takes the port of the takers");
  }
  for (FeedConfig& feed : config.feeds) {
    const std::string& name = feed.settings.name;
    const auto own = std::ranges::find(local.feeds, name,
                                       [](const FeedConfig& one) { return one.settings.name; });
    feed.has_local_outputs = own != local.feeds.end();
    if (feed.has_local_outputs) {
      feed.outputs = own->outputs;
      continue;
    }
    const size_t dropped = std::erase_if(
        feed.outputs, [&](const StreamUrl& url) { return !local.allows_others || is_taken(url); });
    if (dropped > 0) {
      config.local.cautions.push_back(
          feed.outputs.empty() ? fmt::format("leaves {} with no output", name)
                               : fmt::format("takes the address of an output of {}", name));
    }
  }
}

}  // namespace

fs::path local_file_beside(fs::path node_file) { return node_file.replace_filename("local.toml"); }

std::string read_local_text(const fs::path& node_file) {
  const fs::path file = local_file_beside(node_file);
  try {
    // A link that leads nowhere is an error, since the file may forbid something.
    return file == node_file || !exists(symlink_status(file)) ? "" : Document(file).text();
  } catch (const std::runtime_error& error) {
    throw BadLocalFile(error.what());
  }
}

void lay_local_text_over(Config& config, const std::string& text, LocalTerms terms) {
  try {
    Document document(local_file_beside(config.file), text);
    // The port may be in a plan that the host can fetch only once it runs.
    const auto viewers = document.root()["viewers"];
    const bool awaits_port =
        !terms.has_fallback && !config.viewers && viewers && !viewers["listen"];
    if (awaits_port) config.viewers.emplace();
    const LocalOutputs local = read_local_keys(document, config);
    if (awaits_port) {
      config.viewers.reset();
      config.local.cautions.emplace_back("has [viewers], for which nothing gives a listen yet");
    }
    for (const FeedConfig& feed : local.feeds) {
      const std::string& name = feed.settings.name;
      if (config.find_feed(name) != nullptr) continue;
      const auto at_top = Section(document).find("outputs", "");
      if (at_top && terms.is_new && name == config.credentials.certificate.feed) {
        at_top->complain(
            fmt::format("say which feed they are for, by a line such as [feeds.{}] above them",
                        config.feeds.empty() ? "NAME" : config.feeds.front().settings.name));
      } else if (terms.may_add_feeds && config.feeds.size() < kMaxFeeds) {
        config.feeds.push_back(feed);
      } else {
        config.local.cautions.push_back(fmt::format("names {}, which is no feed here yet", name));
      }
    }
    document.throw_complaints();
    take_outputs(config, local);
  } catch (const std::runtime_error& error) {
    throw BadLocalFile(error.what());
  }
}

std::string LocalEffect::text() const {
  std::vector<std::string> clauses = cautions;
  if (!keys.empty()) clauses.insert(clauses.begin(), fmt::format("sets {}", fmt::join(keys, ", ")));
  return fmt::to_string(fmt::join(clauses, "; "));
}

}  // namespace lockstep
