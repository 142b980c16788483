#include "app/config/config.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <sstream>

#include "app/config/contested_ports.h"
#include "app/config/sealed_feed.h"
#include "app/config/setting_table.h"
#include "app/config/units.h"
#include "app/config/values.h"
#include "app/keys/key_file.h"
#include "app/keys/own_secret.h"
#include "core/host/messages.h"
#include "core/input/leg_merge.h"
#include "core/remote/messages.h"
#include "os/net/job_pool.h"

namespace lockstep {
namespace {

constexpr std::string_view kChecksumMark = " # checksum of the planned settings: ";

constexpr size_t kMostJoins = 64;
constexpr size_t kMostOutputs = 64;
/// Two sources for each feed.
constexpr size_t kMostOtherPorts = 2 * kMaxFeeds;

/// Leaves the default in place if the value was wrong.
template <class Field, class Value>
void assign(Field& field, std::optional<Value> value) {
  if (value) field = std::move(*value);
}

/// A name goes to `name`, and only its port into the address.
Address take_listen(const std::optional<HostPort>& place, std::optional<HostPort>& name) {
  if (!place) return {};
  name = place->numeric() ? std::nullopt : place;
  return place->numeric().value_or(Address{.port = place->port});
}

class ConfigReader {
 public:
  /// `remote_key` is null for a file of this host's.
  ConfigReader(Document& document, std::filesystem::path file, const Credentials* remote_key,
               ContestedPorts contested = ContestedPorts::kRefused)
      : document_(document), top_(document_), remote_key_(remote_key), contested_(contested) {
    config_.file = std::move(file);
  }

  Config read(std::span<const std::string> granted) {
    config_.settings = meaning_of(document_.text());
    read_key();
    read_plan_terms();
    read_host();
    read_network();
    read_feeds();
    read_priority();
    open_sealed_feeds(granted);
    config_.rights = read_signed<RightsFile>("rights", R"("cup.rights")", load_rights);
    config_.revocations = read_signed<std::vector<ControlRecord>>(
        "revocations", R"("cup.revocations")", load_revocations);
    read_channel();
    read_takers();
    read_services();
    top_.reject_unknown_keys();
    return std::move(config_);
  }

  LocalOutputs read_over(Config& config) {
    config_ = std::move(config);
    role_ = config_.role();
    LocalOutputs local;
    if (const auto setting = top_.find("allow_plan_outputs", "false")) {
      assign(local.allows_others, setting->flag());
    }
    if (!local.allows_others) {
      // These open ports too, and call others.
      config_.viewers.reset();
      config_.channel.outputs.clear();
      config_.takers.clear();
      config_.status = {};
      config_.listen_names = {.node = config_.listen_names.node};
    }
    std::swap(local.feeds, config_.feeds);
    read_local_feeds();
    config_.channel.is_local = read_channel();
    std::swap(local.feeds, config_.feeds);
    take_lines();
    read_proxy();
    read_services();
    read_allowed_remote();
    top_.reject_unknown_keys();

    const toml::table& top = document_.root();
    std::vector<std::string>& keys = config_.local.keys;
    if (!local.allows_others || !local.feeds.empty()) keys.emplace_back("outputs");
    if (!local.allows_others || top.contains("viewers")) keys.emplace_back("[viewers]");
    if (!local.allows_others || top.contains("status")) keys.emplace_back("[status]");
    if (top.contains("channel")) keys.emplace_back("[channel]");
    if (top.contains("lines")) keys.emplace_back("lines");
    if (top.contains("proxy")) keys.emplace_back("proxy");
    config = std::move(config_);
    return local;
  }

 private:
  void read_allowed_remote() {
    if (!document_.text().empty()) config_.allowed_remote.reset();
    const auto setting = top_.find("allow_remote", R"(["doctor", "logs"])");
    for (const Setting& item : setting ? setting->items() : std::vector<Setting>{}) {
      const auto action = std::ranges::find(kRemoteActions, item.node().value_or(std::string()));
      if (action == kRemoteActions.end()) {
        item.reject(R"(a list of any of "doctor", "logs", "restart" and "upgrade")");
      } else {
        config_.allowed_remote.set(action - kRemoteActions.begin());
      }
    }
  }

  void read_services() {
    const auto viewers = find_for({Role::kEdge}, "viewers", R"({ listen = ":8080" })");
    const auto status = top_.find("status", R"({ listen = "127.0.0.1:7080" })");
    if (viewers) read_viewers(*viewers);
    if (status) read_status(*status);
  }

  /// A key that only some roles take.
  std::optional<Setting> find_for(std::initializer_list<Role> roles, std::string_view key,
                                  std::string_view example) {
    return find_for(top_, roles, key, example);
  }

  std::optional<Setting> find_for(Section& section, std::initializer_list<Role> roles,
                                  std::string_view key, std::string_view example) {
    const auto setting = section.find(key, example);
    if (!setting || !role_ || std::ranges::count(roles, *role_) > 0) return setting;
    setting->complain(fmt::format("not for the role \"{}\", which {} gives this node; remove it",
                                  to_string(*role_), config_.key_file.filename().string()));
    return std::nullopt;
  }

  void read_key() {
    const auto setting = top_.require("key", R"("edge-1.key")");
    const auto path = setting ? setting->path() : std::nullopt;
    if (!path) return;
    try {
      config_.key_file = *path;
      config_.credentials = remote_key_ != nullptr ? *remote_key_ : load_credentials(*path);
      if (remote_key_ == nullptr) {
        config_.servers = load_key_notes(*path).servers;
        if (kind_of(*path) != FileKind::kCertificate) {
          config_.allowed_remote.set();
          config_.next_secret = secret_beside(*path);
        }
      }
      role_ = config_.role();
    } catch (const std::runtime_error& error) {
      setting->complain(error.what());
    }
  }

  void read_plan_terms() {
    const auto folders = top_.find("allow_paths", R"(["/var/lib/lockstep/media"])");
    for (const Setting& item : folders ? folders->items() : std::vector<Setting>{}) {
      if (const auto folder = item.path()) config_.allow_paths.push_back(*folder);
    }
    if (const auto setting = top_.find("planned_at", "0")) {
      config_.planned_at = UtcTime{Duration{setting->integer(0, INT64_MAX / 3).value_or(0)}};
    }
  }

  void read_host() {
    config_.state_dir = std::filesystem::path(config_.file).replace_extension(".state");
    // In a container, the node's file is on a mount that is only read.
    if (const char* folder = secure_getenv("LOCKSTEP_STATE_DIR"); folder != nullptr && *folder != 0)
      config_.state_dir = document_.folder() / folder;
    if (const auto setting = top_.find("state_dir", R"("/var/lib/lockstep")")) {
      assign(config_.state_dir, setting->path());
    }
    if (const auto setting = top_.find("region", R"("europe")")) {
      assign(config_.node.region, setting->text());
      if (config_.node.region.size() > kMaxNameBytes) {
        setting->reject(fmt::format("at most {} bytes long", kMaxNameBytes));
      }
    }
    if (const auto setting = find_for({Role::kEdge}, "site", R"("oslo")")) {
      config_.node.site = setting->text();
      if (config_.node.site && !is_valid_name(*config_.node.site)) setting->reject(kNameRule);
    }
    if (const auto setting = top_.find("trusted_clock", "true")) {
      assign(config_.node.trusted_clock, setting->flag());
    }
    if (const auto setting = top_.find("realtime", "false")) {
      assign(config_.realtime, setting->flag());
    }
    if (const auto setting = top_.find("keep_records", R"("400 d")")) {
      config_.keep_records = parse_duration(setting->node().value_or(std::string_view{}));
      if (config_.keep_records < 2 * 24h || config_.keep_records > 36'500 * 24h)
        setting->reject(R"(a time of two days or more, such as "400 d")");
    }
    if (const auto setting = top_.find("threads", "4")) {
      config_.threads = setting->integer(1, JobPool::kMostThreads);
    }
  }

  void read_network() {
    if (role_ != Role::kEdge) config_.listen.port = kDefaultPort;
    if (const auto setting = top_.find("listen", R"(":7000")")) {
      config_.listen = take_listen(read_listen(*setting), config_.listen_names.node);
    }
    if (const auto setting =
            find_for({Role::kSource, Role::kRelay}, "public_address", R"("203.0.113.7:7000")")) {
      config_.public_name = read_peer(*setting);
      if (config_.public_name) config_.node.public_address = config_.public_name->numeric();
    }
    if (const auto setting = top_.find("uplink", R"("1 Gbps")")) {
      config_.node.uplink_bps = read_bit_rate(*setting);
    }
    if (const auto setting = top_.find("downlink", R"("50 Mbps")")) {
      config_.node.downlink_bps = read_bit_rate(*setting);
    }
    take_lines();
    read_join();
    read_tunnels();
    read_proxy();
  }

  void read_tunnels() {
    if (const auto setting = find_for({Role::kSource, Role::kRelay}, "tcp_listen", R"(":443")")) {
      const std::optional<HostPort> place = read_listen(*setting);
      if (place) config_.tcp_listen = place->numeric();
      if (place && !config_.tcp_listen) setting->reject("a port, or a numeric address and a port");
    }
    const auto setting = find_for({Role::kEdge}, "tcp_join", R"(["relay-1.example.net:7000/443"])");
    if (!setting) return;
    if (setting->items().size() > kMostJoins)
      setting->reject(fmt::format("a list of up to {}", kMostJoins));
    for (const Setting& item : setting->items()) {
      const auto target = TunnelTarget::parse(item.node().value_or(std::string_view{}));
      if (target) config_.tunnels.targets.push_back(*target);
      if (!target) item.reject(R"(a list of "HOST:UDP_PORT/TCP_PORT")");
    }
  }

  /// The complaint does not quote it, since it may hold a password.
  void read_proxy() {
    const auto setting = find_for({Role::kEdge}, "proxy", R"("http://proxy.example.net:3128")");
    if (!setting) return;
    config_.tunnels.proxy = HttpProxy::parse(setting->node().value_or(std::string_view{}));
    if (!config_.tunnels.proxy)
      setting->complain("write it as http://HOST:PORT, or http://USER:PASSWORD@HOST:PORT");
  }

  void take_lines() {
    const auto setting = top_.find("lines", R"(["eth0", "192.0.2.7"])");
    if (!setting) return;
    config_.lines = read_lines(*setting);
    config_.node.lines.clear();
    for (const LineConfig& line : config_.lines) config_.node.lines.push_back(line.settings);
    if (config_.listen_names.node ||
        (config_.listen.ip != Address{}.ip && config_.listen.ip != Address::v4(0, 0).ip)) {
      setting->complain(R"(they need listen to be a port alone, such as ":7000")");
    }
    if (config_.public_name) {
      setting->complain("each takes a public_address of its own; move that setting into its line");
    }
  }

  void read_join() {
    constexpr std::string_view kExample = R"(["relay-1.example.net:7000"])";
    const bool needed = role_ && role_ != Role::kSource;
    const auto setting = needed ? top_.require("join", kExample) : top_.find("join", kExample);
    if (!setting) return;
    const std::vector<Setting> items = setting->items();
    if ((needed && items.empty()) || items.size() > kMostJoins) {
      setting->reject(fmt::format("a list of 1 to {} relays or sources", kMostJoins));
    }
    for (const Setting& item : items) {
      if (const auto place = read_peer(item)) config_.join.push_back(*place);
    }
  }

  /// Keys at the top of the file are for the feed that bears the set's name.
  void read_feeds() {
    const toml::table& top = document_.root();
    const bool has_own = !top.contains("feeds") || top.contains("input") || top.contains("outputs");
    FeedConfig own = read_feed(top_, config_.credentials.certificate.feed, has_own, {});
    // Without an input of their own, they are the defaults of the named feeds.
    const FeedConfig defaults = has_own ? FeedConfig{} : own;
    own.settings.presumed = role_ == Role::kRelay;
    if (has_own) add_feed(std::move(own), top_.find("key", ""));
    read_feed_tables([&](Section& section, const std::string& name, const Setting& table) {
      add_feed(read_feed(section, name, true, defaults), table);
    });
  }

  void read_local_feeds() {
    const auto read_one = [this](Section& section, const std::string& name, const auto&...) {
      FeedConfig feed;
      feed.settings.name = name;
      if (!read_outputs(section, feed)) return;
      add_feed(std::move(feed), section.find("outputs", ""));
    };
    read_one(top_, config_.credentials.certificate.feed);
    read_feed_tables(read_one);
  }

  void read_feed_tables(
      const std::function<void(Section&, const std::string&, const Setting&)>& read_one) {
    const auto tables =
        top_.find("feeds", R"({ match-a = { outputs = ["udp://127.0.0.1:6001"] } })");
    if (!tables) return;
    for (const auto& [name, table] : tables->entries()) {
      if (!is_valid_name(name)) {
        table.complain(fmt::format("a feed's name has {}", kNameRule));
        continue;
      }
      Section section(table);
      read_one(section, name, table);
      section.reject_unknown_keys(&top_);
    }
    if (config_.feeds.size() > kMaxFeeds)
      tables->reject(fmt::format("at most {} feeds", kMaxFeeds));
  }

  /// A key that is newer than a plan's file may be meant for the feeds of an applied part.
  /// AppliedPlan then checks it against those that are to run.
  [[nodiscard]] bool may_be_overridden() const {
    return remote_key_ == nullptr && config_.planned_at != UtcTime{} &&
           config_.planned_at < config_.credentials.certificate.issued;
  }

  void add_feed(FeedConfig feed, const std::optional<Setting>& place) {
    const std::string& name = feed.settings.name;
    if (!place) return;
    if (config_.find_feed(name) != nullptr) {
      place->complain(fmt::format(
          "the keys at the top of the file are for {} already; keep one of the two", name));
    } else if (role_ && !config_.credentials.for_feed(name) && !may_be_overridden()) {
      place->complain(fmt::format(
          "{} may not publish the feed {}; run `lockstep keys admit` with --replace and --feed {}",
          config_.key_file.filename().string(), name, name));
    }
    config_.feeds.push_back(std::move(feed));
  }

  FeedConfig read_feed(Section& section, const std::string& name, bool needs_input,
                       const FeedConfig& defaults) {
    FeedConfig feed = defaults;
    FeedSettings& settings = feed.settings;
    settings.name = name;
    const auto of_source = [&](std::string_view key, std::string_view example) {
      return find_for(section, {Role::kSource}, key, example);
    };
    constexpr std::string_view kInput = R"("rtp://127.0.0.1:5000")";
    if (const auto setting = role_ == Role::kSource && needs_input
                                 ? section.require("input", kInput)
                                 : of_source("input", kInput)) {
      feed.inputs = read_urls(*setting, parse_input_url, &FeedConfig::inputs);
      if (setting->items().empty() || feed.inputs.size() > io::LegMerge::kMostLegs) {
        setting->reject(fmt::format("a URL, or a list of up to {} legs of one stream",
                                    io::LegMerge::kMostLegs));
      }
    }
    if (const auto setting = of_source("slate", R"("slate.ts")"))
      assign(feed.slate, setting->path());
    if (const auto setting = of_source("latency", R"("1200 ms")")) {
      assign(settings.latency, read_duration(*setting, kMinLatency, kMaxLatency));
      if (!section.find("encoder_delay", "") &&
          settings.encoder_delay > settings.latency - kMinLatency) {
        setting->complain("the encoder_delay at the top of the file leaves too little of it");
      }
    }
    if (const auto setting = of_source("encoder_delay", R"("100 ms")")) {
      assign(settings.encoder_delay, read_duration(*setting, 0ms, settings.latency - kMinLatency));
      settings.is_delay_stated = true;
    }
    if (const auto setting = of_source("packet_size", "1500")) {
      assign(settings.packet_bytes, setting->integer(kDefaultPacketBytes, kMaxPacketBytes));
    }
    if (const auto setting = of_source("standby", "true"))
      assign(settings.standby, setting->flag());
    read_outputs(section, feed);
    return feed;
  }

  /// Returns whether the section has that key.
  bool read_outputs(Section& section, FeedConfig& feed) {
    const auto setting = find_for(section, {Role::kEdge}, "outputs", R"(["udp://127.0.0.1:6000"])");
    if (!setting) return false;
    feed.outputs = read_urls(*setting, parse_output_url, &FeedConfig::outputs);
    if (config_.node.site) warn_of_filler(feed.outputs);
    if (feed.outputs.size() > kMostOutputs)
      setting->reject(fmt::format("a list of at most {}", kMostOutputs));
    return true;
  }

  /// Returns whether the file gives the channel's outputs.
  bool read_channel() {
    const auto table =
        find_for({Role::kEdge}, "channel", R"({ outputs = ["udp://127.0.0.1:6000"] })");
    if (!table) return false;
    config_.channel.exists = true;
    Section section(*table);
    if (const auto setting = section.find("feed", R"("match-a")")) {
      assign(config_.channel.feed, setting->text());
      if (!is_valid_name(config_.channel.feed)) setting->reject("a feed's name");
    }
    FeedConfig read;
    const bool has_outputs = read_outputs(section, read);
    for (const StreamUrl& url : read.outputs) {
      if (url.fills || !url.site.empty())
        table->complain(url.name + ": an output that changes feed takes neither fill nor site");
    }
    if (has_outputs) config_.channel.outputs = std::move(read.outputs);
    section.reject_unknown_keys(&top_);
    return has_outputs;
  }

  void read_takers() {
    const auto listen = find_for({Role::kEdge}, "srt_listen", R"(":9000")");
    const auto tables =
        find_for({Role::kEdge}, "takers", R"({ tv2 = { passphrase = "10-to-79-letters" } })");
    if (tables) config_.takers = read_hub_takers(*tables, listen);
    if (config_.takers.empty()) return;
    const StreamUrl port = port_of(config_.takers.front());
    std::string objection = port_objection(port, config_.channel.outputs);
    for (const FeedConfig& feed : config_.feeds) {
      if (objection.empty()) objection = port_objection(port, feed.outputs);
    }
    if (tables && !objection.empty()) listen.value_or(*tables).complain(objection);
  }

  static void warn_of_filler(std::vector<StreamUrl>& outputs) {
    for (StreamUrl& url : outputs) {
      if (!url.fills || url.transport != Transport::kRtp) continue;
      url.is_merged = true;
      url.caution =
          "where a decoder merges this with a twin's output, filler can beat the twin's real "
          "datagrams; leave out fill=1 there";
    }
  }

  /// `of_feed` is where other feeds keep theirs: two feeds must not be mixed on one address.
  std::vector<StreamUrl> read_urls(const Setting& setting, decltype(parse_input_url)& parse,
                                   std::vector<StreamUrl> FeedConfig::* of_feed) {
    std::vector<StreamUrl> urls;
    for (const Setting& item : setting.items()) {
      const auto url = read_url(item, parse);
      if (!url) continue;
      const auto has_it = [&](const std::vector<StreamUrl>& list) {
        return std::ranges::any_of(list, [&url](const StreamUrl& other) {
          return other == *url || (!url->is_input && other.mixes_with(*url));
        });
      };
      if (has_it(urls) || std::ranges::any_of(config_.feeds, has_it, of_feed)) {
        item.complain(url->name + " is listed twice; remove one");
      } else if (contested_ == ContestedPorts::kRefused) {
        std::string objection = port_objection(*url, urls);
        for (const FeedConfig& feed : config_.feeds) {
          if (objection.empty()) objection = port_objection(*url, feed.*of_feed);
        }
        if (!objection.empty()) item.complain(objection);
      }
      urls.push_back(*url);
    }
    return urls;
  }

  void read_priority() {
    const auto setting = top_.find("priority", R"(["match-a", "match-b"])");
    for (const Setting& item : setting ? setting->items() : std::vector<Setting>{}) {
      const auto name = item.text();
      if (name && !is_valid_name(*name)) item.reject("a list of feeds' names");
      if (name) config_.priority.push_back(*name);
    }
  }

  [[nodiscard]] std::pair<bool, std::string> place_of(const FeedConfig& feed) const {
    return {feed.settings.name != config_.credentials.certificate.feed, feed.settings.name};
  }

  void open_sealed_feeds(std::span<const std::string> granted) {
    const auto setting = find_for({Role::kEdge}, "sealed_feeds", "[]");
    config_.has_sealed_feeds = setting.has_value();
    for (const Setting& item : setting ? setting->items() : std::vector<Setting>{}) {
      const std::string sealed = item.text().value_or("");
      for (const std::string& pass : granted) {
        const std::optional<SealedFeed> feed = SealedFeed::open(sealed, pass);
        if (!feed) continue;
        const std::string name(fact::word(pass, 0));
        if (feed->rank > 0 && feed->rank <= config_.priority.size())
          config_.priority[feed->rank - 1] = name;
        if (config_.find_feed(name) != nullptr) continue;
        Document table(document_.folder() / ("the sealed feed " + name), feed->settings);
        Section section(table);
        add_feed(read_feed(section, name, true, {}), item);
        table.throw_complaints();
        // As a plan lists them, since that is their order on a short line.
        std::ranges::sort(config_.feeds, {}, std::bind_front(&ConfigReader::place_of, this));
      }
    }
  }

  template <class Content>
  Content read_signed(std::string_view key, std::string_view example,
                      Content (*load)(const std::filesystem::path&, const Credentials&)) {
    const auto setting = top_.find(key, example);
    const auto path = setting ? setting->path() : std::nullopt;
    if (!path || !role_ || remote_key_ != nullptr) return {};
    try {
      return load(*path, config_.credentials);
    } catch (const std::runtime_error& error) {
      setting->complain(error.what());
      return {};
    }
  }

  std::optional<StreamUrl> read_url(const Setting& setting, decltype(parse_input_url)& parse) {
    const auto url = setting.text("a URL in quotes");
    if (!url) return std::nullopt;
    const auto parsed = parse(*url, document_.folder());
    if (parsed) return *parsed;
    setting.complain(parsed.error());
    return std::nullopt;
  }

  /// Here and in [status], a key replaces what `config_` has from another file.
  void read_viewers(const Setting& table) {
    Section section(table);
    if (!config_.viewers) section.require("listen", R"(":8080")");
    ViewerSettings& viewers = config_.viewers ? *config_.viewers : config_.viewers.emplace();
    if (const auto setting = section.find("listen", R"(":8080")")) {
      viewers.listen = take_listen(read_listen(*setting), config_.listen_names.viewers);
    }
    // A file that says who may watch says all of it.
    if (section.find("tokens", "") || section.find("signing_keys", "")) {
      viewers.access.tokens.clear();
      viewers.access.signing_keys.clear();
      viewers.access.open = false;
    }
    const auto tokens = section.find("tokens", R"(["16-or-more-random-letters"])");
    for (const Setting& item : tokens ? tokens->items() : std::vector<Setting>{}) {
      if (const auto token = item.text()) viewers.access.tokens.push_back(*token);
    }
    const auto keys = section.find("signing_keys", R"(["16-or-more-random-letters"])");
    for (const Setting& item : keys ? keys->items() : std::vector<Setting>{}) {
      if (const auto key = item.text()) viewers.access.signing_keys.push_back(*key);
    }
    if (const auto setting =
            section.find("programmes", R"({ final = ["final-hd", "final-sd"] })")) {
      read_programmes(*setting);
    }
    if (const auto setting = section.find("delay", R"("800 ms")")) {
      assign(viewers.access.delay, read_duration(*setting, 300ms, 5s));
    }
    if (const auto setting = section.find("open", "true")) {
      assign(viewers.access.open, setting->flag());
    }
    if (const auto setting = section.find("threads", "4")) {
      assign(viewers.threads, setting->integer(1, 256));
    }
    if (const auto setting = section.find("max_connections", "50000")) {
      assign(viewers.max_connections, setting->integer(1, 1'000'000));
    }
    read_selection(section, viewers.selection);
    if (const std::string problem = viewers.access.problem(); !problem.empty()) {
      (keys && problem.find("signing") != problem.npos ? *keys : tokens.value_or(table))
          .complain(problem);
    }
    section.reject_unknown_keys(&top_);
  }

  static void read_selection(Section& section, TrackSelection& selection) {
    if (const auto setting = section.find("program", "1")) {
      assign(selection.program, setting->integer(1, 65535));
    }
    const auto audio = section.find("audio", R"(["eng", "fra"])");
    if (!audio) return;
    selection.audio.clear();
    const std::vector<Setting> items = audio->items();
    if (items.empty()) audio->complain("name a language, or remove this key for all of them");
    for (const Setting& item : items) {
      if (const auto code = item.text(); code && !selection.add_language(*code))
        item.reject(fmt::format("a list of {}", TrackSelection::kLanguageRule));
    }
  }

  void read_programmes(const Setting& table) {
    for (const auto& [name, feeds] : table.entries()) {
      if (!is_valid_name(name)) feeds.complain(fmt::format("a programme's name has {}", kNameRule));
      std::vector<std::string>& renditions = config_.viewers->access.programmes[name];
      renditions.clear();
      for (const Setting& item : feeds.items()) {
        const auto feed = item.text();
        if (feed && !is_valid_name(*feed)) item.reject("a list of feeds' names");
        if (feed) renditions.push_back(*feed);
      }
      if (renditions.empty()) feeds.reject("a list of feeds' names");
    }
  }

  void read_status_tokens(const Setting& tokens) {
    config_.status.tokens.clear();
    for (const Setting& item : tokens.items()) {
      if (const auto token = item.text()) config_.status.tokens.push_back(*token);
    }
    const std::string problem = ViewerAccess{config_.status.tokens}.problem();
    if (!problem.empty()) tokens.complain(problem);
  }

  void read_status(const Setting& table) {
    Section section(table);
    if (const auto setting = section.find("listen", R"("127.0.0.1:7080")")) {
      config_.status.listen =
          take_listen(read_listen(*setting, "127.0.0.1"), config_.listen_names.status);
    }
    // The player is built in now, but older files name a folder for it.
    std::ignore = section.find("players", R"("node_modules")");
    const auto names = section.find("names", R"(["wall.example.net"])");
    if (names) config_.status.names.clear();
    for (const Setting& item : names ? names->items() : std::vector<Setting>{}) {
      if (const auto name = item.text()) config_.status.names.push_back(*name);
    }
    if (const auto tokens = section.find("tokens", R"(["16-or-more-random-letters"])"))
      read_status_tokens(*tokens);
    const auto others = section.find("others", R"(["stadium-2.example.net:7080"])");
    if (others) config_.status.others.clear();
    for (const Setting& item : others ? others->items() : std::vector<Setting>{}) {
      if (const auto port = read_peer(item)) config_.status.others.push_back(*port);
    }
    if (config_.status.others.size() > kMostOtherPorts) {
      others->reject(fmt::format("a list of at most {}", kMostOtherPorts));
    }
    if (const auto setting = section.find("check_content", "false")) {
      assign(config_.status.checks_content, setting->flag());
    }
    if (const auto setting = section.find("monitors", R"({ oslo = "http://oslo:8080/live.ts" })")) {
      config_.status.monitors.clear();
      for (const auto& [name, url] : setting->entries()) {
        config_.status.monitors.push_back({name, url.text("a URL in quotes").value_or("")});
      }
    }
    section.reject_unknown_keys(&top_);
  }

  Document& document_;
  Section top_;
  const Credentials* remote_key_;
  ContestedPorts contested_;
  Config config_;
  /// Unknown if the key file cannot be read; then nothing is judged by it.
  std::optional<Role> role_;
};

}  // namespace

void Config::look_up_listen_names() {
  if (listen_names.node) listen = look_up("listen", *listen_names.node);
  if (listen_names.status) status.listen = look_up("[status] listen", *listen_names.status);
  if (listen_names.viewers && viewers) {
    viewers->listen = look_up("[viewers] listen", *listen_names.viewers);
  }
}

const FeedConfig* Config::find_feed(std::string_view feed) const {
  const auto found = std::ranges::find(
      feeds, feed, [](const FeedConfig& one) { return std::string_view(one.settings.name); });
  return found != feeds.end() ? &*found : nullptr;
}

bool Config::has_no_use_for(const FeedConfig& feed) const {
  return feed.outputs.empty() && planned_at != UtcTime{} && !has_channels() && !viewers &&
         !has_left_some_out &&
         std::ranges::any_of(feeds, [](const FeedConfig& other) { return !other.outputs.empty(); });
}

std::string settings_in(std::string_view text) {
  std::string settings;
  while (!text.empty()) {
    const std::string_view line = text.substr(0, std::min(text.find('\n'), text.size() - 1) + 1);
    text.remove_prefix(line.size());
    const auto is_own = [&](const SettingRow& row) {
      return row.has(SettingRow::kOwnFile) && line.starts_with(fmt::format("{} =", row.key));
    };
    if (!line.starts_with('#') && std::ranges::none_of(setting_rows(), is_own)) settings += line;
  }
  return settings;
}

Digest meaning_of(std::string_view text) {
  try {
    toml::table table = toml::parse(text);
    for (const SettingRow& row : setting_rows()) {
      if (row.has(SettingRow::kOwnFile)) table.erase(row.key);
    }
    std::ostringstream plain;
    plain << toml::json_formatter(table);
    return digest_of(bytes_of(plain.str()));
  } catch (const toml::parse_error&) {
    return digest_of(bytes_of(text));
  }
}

std::string checksum_comment(const Digest& settings) {
  return std::string(kChecksumMark) + checksum_of(settings);
}

std::string checksum_of(const Digest& settings) {
  return fmt::format("{:02x}", fmt::join(std::span(settings).first(4), ""));
}

bool has_checksum(std::string_view text) { return text.find(kChecksumMark) != std::string::npos; }

Config read_config(const std::filesystem::path& file, std::span<const std::string> granted) {
  Document document(file);
  Config config = ConfigReader(document, std::filesystem::absolute(file), nullptr).read(granted);
  document.throw_complaints();
  config.is_edited = has_checksum(document.text()) &&
                     document.text().find(checksum_comment(config.settings)) == std::string::npos;
  config.may_be_edited = config.planned_at != UtcTime{} && !has_checksum(document.text());
  return config;
}

Config read_config_for(const Credentials& key, Document& document,
                       std::span<const std::string> granted, ContestedPorts contested) {
  return ConfigReader(document, {}, &key, contested).read(granted);
}

LocalOutputs read_local_keys(Document& document, Config& config) {
  return ConfigReader(document, {}, nullptr).read_over(config);
}

}  // namespace lockstep
