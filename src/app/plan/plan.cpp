#include "app/plan/plan.h"

#include <fmt/format.h>

#include <algorithm>

#include "app/config/opening_hours.h"
#include "app/config/values.h"
#include "app/keys/admissions.h"
#include "app/keys/key_file.h"
#include "app/keys/own_secret.h"
#include "app/plan/draft.h"
#include "app/plan/joins.h"
#include "app/plan/names.h"
#include "app/plan/plan_rights.h"
#include "app/plan/plan_takers.h"
#include "app/plan/titles.h"
#include "core/host/messages.h"

namespace lockstep {
namespace {

struct RoleKeys {
  Role role;
  std::string_view table;
  std::string_view example;
};

constexpr std::array kRoles{
    RoleKeys{Role::kSource, "sources", R"({ stadium = { address = "stadium.example.net" } })"},
    RoleKeys{Role::kRelay, "relays", R"({ relay-1 = { address = "relay-1.example.net" } })"},
    RoleKeys{Role::kEdge, "edges", R"({ oslo = { region = "europe" } })"}};

/// Why a key of a node's file cannot be given in a host's table, or nothing.
std::string_view objection_to(std::string_view key) {
  if (key == "key" || key == "rights" || key == "revocations" || key == "planned_at" ||
      key == "sealed_feeds") {
    return "the plan writes this itself; remove it";
  }
  if (key == "takers") return "write a [takers.NAME] at the top of the plan, with this host in via";
  if (key == "standby") return "a feed's first source leads, and the others stand by; remove it";
  if (key == "latency" || key == "packet_size") {
    return "all of a feed's sources must agree on it; move it to the feed's table";
  }
  return {};
}

/// A host's own line to its encoder or decoders may differ from the rest.
bool is_set_for_each_feed(std::string_view key) {
  return key == "input" || key == "outputs" || key == "encoder_delay" || key == "slate";
}

size_t line_of(const Setting& setting) { return setting.node().source().begin.line; }

/// Entries under their own names, which are what a complaint about one should quote.
std::vector<Setting> named_entries(const Setting& table, std::string_view example = "{}") {
  std::vector<Setting> entries;
  for (const auto& [name, entry] : table.entries()) {
    const std::string_view key = table.node().as_table()->find(name)->first.str();
    entries.emplace_back(table.document(), entry.node(), key, example);
  }
  return entries;
}

/// In lower case, without blanks or punctuation.
std::string letters_of(std::string_view name) {
  std::string letters;
  for (const unsigned char c : name) {
    if (std::ispunct(c) == 0 && std::isspace(c) == 0) letters += static_cast<char>(std::tolower(c));
  }
  return letters;
}

toml::array to_array(const std::vector<std::string>& texts) {
  toml::array array;
  for (const std::string& text : texts) array.push_back(text);
  return array;
}

/// "HOST" or "HOST:PORT". An IPv6 address alone needs no brackets.
std::optional<HostPort> read_address(const Setting& setting) {
  const std::string text = setting.node().value_or(std::string{});
  const std::string port = fmt::format(":{}", kDefaultPort);
  const bool is_v6 = Address::parse("[" + text + "]" + port).has_value();
  auto place = HostPort::parse(is_v6 ? "[" + text + "]" + port : text);
  if (!place) place = HostPort::parse(text + port);
  if (place && place->port != 0 && !place->host.empty() && place->host != "::" &&
      place->host != "0.0.0.0") {
    return place;
  }
  setting.reject(R"("HOST" or "HOST:PORT" as others reach it, or a list with one for each line)");
  return std::nullopt;
}

std::vector<PlannedPort> ports_of(const Config& config) {
  std::vector<PlannedPort> ports;
  for (const FeedConfig& feed : config.feeds) {
    for (const StreamUrl& url : feed.outputs) ports.push_back({feed.settings.name, url.name, true});
  }
  for (const StreamUrl& url : config.channel.outputs)
    ports.push_back({"the channel", url.name, true});
  const auto add = [&](const char* use, const char* protocol, const Address& address) {
    if (address.port != 0)
      ports.push_back({use, fmt::format("{} port {}", protocol, address.port)});
  };
  add("other nodes", "UDP", config.listen);
  if (config.viewers) add("viewers", "TCP", config.viewers->listen);
  add("status and metrics", "TCP", config.status.listen.value_or(kDefaultStatusAddress));
  return ports;
}

/// In a larger plan, an edge's file lists only the feeds that it has a right to.
constexpr size_t kMostFeedsListedUnasked = 64;
/// Each idle stream costs a hub about 45 kB, and 12,000 of them most of a core.
constexpr size_t kMostStreamsKeptReady = 2048;

/// A new set gets its seal at once, or two operators with copies of its list would each draw their
/// own.
Rights last_table(const std::filesystem::path& list) {
  const std::optional<Admissions> admitted = Admissions::load(list);
  if (!admitted) return {.seal = random_seed()};
  return table_in(admitted->rights.read().value_or(FiledTable{}).facts()).value_or(Rights{});
}

class PlanReader {
 public:
  explicit PlanReader(Document& document) : document_(document), top_(document) {}

  Plan read(const Rights& running, bool was_in_force) && {
    Rights last;
    if (const auto setting = top_.require("name", R"("cup")")) {
      const std::optional<std::string> name = setting->text();
      if (name && !is_valid_name(*name)) setting->reject(kNameRule);
      plan_.name = name.value_or("");
      if (is_valid_name(plan_.name))
        last = last_table(document_.folder() / (plan_.name + ".admitted"));
    }
    plan_.seal = running.seal ? running.seal : last.seal;
    // The API puts it into the copies that it hands out, and is the only one to read it.
    std::ignore = top_.find("made_from", R"("5f0c9a41d7e2b863")");
    latency_ = top_.find("latency", R"("1200 ms")");
    keep_records_ = top_.find("keep_records", R"("400 d")");
    read_operators();
    read_hosts();
    read_feeds();
    for (size_t host = 0; host < plan_.hosts.size(); ++host) find_takers(host);
    if (const auto setting = top_.find("takers", R"({ tv2 = { via = "hub-1" } })"))
      takers_.read(*setting, plan_);
    if (was_in_force) last.hosts.clear();
    PlanTakers::give_secrets(plan_, running, last);
    priority_ = top_.find("priority", R"(["match-a", "match-b"])");
    if (priority_) order_ = read_names(*priority_, "feed", plan_.feeds);
    for (const std::string& feed : plan_.feeds) {
      if (!contains(order_, feed)) order_.push_back(feed);
    }
    if (const auto setting = top_.find("groups", R"({ nordic = ["oslo", "bergen"] })")) {
      plan_.groups = read_groups(*setting, plan_);
    }
    if (const auto setting = top_.find("matches", R"({ final = { feeds = "match-a" } })")) {
      plan_.matches = read_matches(*setting, plan_);
    }
    if (const auto setting = top_.find("rights", R"([{ feeds = "match-a", to = "oslo" }])")) {
      plan_.rights = read_rights(*setting, plan_);
      for (const Setting& right : setting->items()) takers_.read_selection(right, plan_);
    }
    takers_.keep_selections(running, plan_);
    takers_.keep_selections(last, plan_);
    PlanTakers::grant_to_hubs(plan_);
    const RightsIndex rights(plan_.rights.value_or(Rights::open_to_all()));
    for (size_t host = 0; host < plan_.hosts.size(); ++host) choose_feeds(host, rights);
    if (plan_.rights) plan_.warnings = warn_of_unused(*plan_.rights, plan_);
    check_stray_regions();
    if (const auto setting = top_.find("titles", R"({ final = "The final" })"))
      plan_.titles = read_titles(*setting, plan_);
    top_.reject_unknown_keys();
    for (size_t host = 0; host < plan_.hosts.size(); ++host) write_file(host, rights);
    document_.throw_complaints();
    return std::move(plan_);
  }

 private:
  /// Where a host's settings stand.
  struct HostTables {
    Setting own;
    /// [every.ROLE], which `own` overrides.
    std::optional<Setting> shared;

    [[nodiscard]] std::optional<Setting> find(std::string_view key,
                                              std::string_view example) const {
      auto setting = Section(own).find(key, example);
      return setting || !shared ? setting : Section(*shared).find(key, example);
    }
  };

  struct FeedTable {
    size_t line = 0;
    /// The first leads.
    std::vector<std::string> sources;
    std::vector<Setting> for_sources;
    std::optional<Setting> outputs;
  };

  void read_operators() {
    const auto setting = top_.find("operators", R"(["alice", "bob"])");
    for (const Setting& item : setting ? setting->items() : std::vector<Setting>{}) {
      const std::string name = item.text("a list of names in quotes").value_or("none");
      // The key bears a mark before it.
      if (!is_valid_name(name) || name.size() == kMaxNameBytes) {
        item.reject("a list of names of up to 47 letters, digits, dots, dashes and underscores");
      } else if (!contains(plan_.operators, name)) {
        plan_.operators.push_back(name);
      }
    }
  }

  void read_hosts() {
    const auto every = top_.find("every", R"({ relay = { uplink = "1 Gbps" } })");
    std::optional<Section> shared;
    if (every) shared.emplace(*every);
    for (const auto& [role, key, example] : kRoles) {
      const auto defaults = shared ? shared->find(to_string(role), "{}") : std::nullopt;
      const auto table =
          role == Role::kSource ? top_.require(key, example) : top_.find(key, example);
      if (!table) continue;
      for (const Setting& own : named_entries(*table, R"({ address = "host.example.net" })")) {
        if (own.node().is_table()) {
          add_host(role, {own, defaults});
        } else {
          own.reject("a table");
        }
      }
    }
    if (shared) shared->reject_unknown_keys();
    for (size_t host = 0; host < plan_.hosts.size(); ++host) check_site(host);
    check_spelling("region", &PlannedHost::region);
    check_spelling("site", &PlannedHost::site);
  }

  void add_host(Role role, const HostTables& tables) {
    PlannedHost host{.name = std::string(tables.own.key()), .role = role};
    if (!is_valid_name(host.name)) {
      return tables.own.complain(fmt::format("a host's name has {}", kNameRule));
    }
    if (std::ranges::count(plan_.hosts, host.name, &PlannedHost::name) > 0) {
      return tables.own.complain("another host has this name; rename one of them");
    }
    const auto text_of = [&](std::string_view key, const std::string& fallback) {
      const auto setting = tables.find(key, "");
      return setting ? setting->node().value_or(fallback) : fallback;
    };
    host.region = text_of("region", "");
    host.site = text_of("site", host.name);
    const auto trusted_clock = tables.find("trusted_clock", "");
    host.has_trusted_clock = trusted_clock && trusted_clock->node().value_or(false);
    constexpr std::string_view kExample = R"("host.example.net")";
    Section own(tables.own);
    if (const auto setting = role == Role::kEdge ? own.find("address", kExample)
                                                 : own.require("address", kExample)) {
      read_addresses(*setting, host);
    }
    if (const auto setting = own.find("public_key", R"("Qm9k...")"))
      read_public_key(*setting, host);
    if (const auto setting = tables.find("hours", R"("09:00-18:00 Europe/Oslo")"))
      read_hours(*setting, host);
    // So that the mistake is not reported again in the `join` of every other host.
    if (host.addresses.empty() && role != Role::kEdge) host.addresses = {{"unknown", kDefaultPort}};
    plan_.hosts.push_back(std::move(host));
    tables_.push_back(tables);
  }

  void read_hours(const Setting& setting, const PlannedHost& host) {
    const std::string text = setting.node().value_or(std::string{});
    if (host.role != Role::kEdge) return setting.complain("only an edge has this; remove it");
    if (!OpeningHours::parse(text)) return setting.reject(OpeningHours::kRule);
    if (plan_.opening_hours.emplace(host.site, text).first->second != text)
      setting.complain("another host of the site " + host.site + " has other hours");
  }

  void read_public_key(const Setting& setting, PlannedHost& host) {
    if (host.role == Role::kSource) {
      return setting.complain("only an edge or a relay can make its own key; remove it");
    }
    host.public_key = parse_public_text(setting.node().value_or(std::string_view{}));
    if (!host.public_key) return setting.reject(kPublicTextRule);
    if (const auto [other, is_new] = key_owners_.emplace(host.public_key->link_key, host.name);
        !is_new) {
      setting.complain(other->second + " has this key too; make one on each host");
    }
  }

  void read_addresses(const Setting& setting, PlannedHost& host) {
    if (setting.items().empty() || setting.items().size() > kMaxLines) {
      return setting.reject(fmt::format("a list of 1 to {}", kMaxLines));
    }
    for (const Setting& item : setting.items()) {
      const std::optional<HostPort> place = read_address(item);
      if (!place) continue;
      host.addresses.push_back(*place);
      // Edges may share an address, behind one NAT.
      if (host.role == Role::kEdge) continue;
      if (const auto [other, is_new] = servers_.emplace(*place, host.name); !is_new) {
        item.complain(other->second + " has this address and port too; give each its own");
      }
    }
  }

  /// "Europe" beside "europe" would be a group of its own, and lack the other's rights.
  void check_spelling(std::string_view key, std::string PlannedHost::* group) {
    std::map<std::string, const PlannedHost*> first_in;
    for (size_t index = 0; index < plan_.hosts.size(); ++index) {
      const PlannedHost& host = plan_.hosts[index];
      const PlannedHost& first = *first_in.emplace(letters_of(host.*group), &host).first->second;
      const auto setting = tables_[index].find(key, "");
      if (!setting || first.*group == host.*group) continue;
      setting->complain(
          fmt::format("{} has it as {:?}; spell both alike", first.name, first.*group));
    }
  }

  /// Likewise "eurpoe", where rights go to "europe" and nothing bears the other out.
  void check_stray_regions() {
    if (!plan_.rights) return;
    std::set<std::string> holders;
    for (const PlannedHost& host : plan_.hosts) holders.insert(host.region);
    std::erase_if(holders,
                  [&](const std::string& holder) { return !is_holder(*plan_.rights, holder); });
    for (size_t index = 0; index < plan_.hosts.size(); ++index) {
      const std::string& region = plan_.hosts[index].region;
      const auto meant = std::ranges::find_if(holders, std::bind_front(is_slip, region));
      const auto setting = tables_[index].find("region", "");
      if (!setting || meant == holders.end() || is_region_in_use(region, plan_) ||
          letters_of(region) == letters_of(*meant)) {
        continue;
      }
      setting->complain(
          fmt::format("no right, relay or source names {:?}; did you mean {}?", region, *meant));
    }
  }

  /// A right that names a site must not be taken for one of an edge elsewhere.
  void check_site(size_t index) {
    const PlannedHost& host = plan_.hosts[index];
    const auto namesake = std::ranges::find(plan_.hosts, host.site, &PlannedHost::name);
    if (namesake == plan_.hosts.end() || namesake->site == host.site) return;
    tables_[index].own.complain(fmt::format(
        "its site {} is also the name of an edge at another site; rename one of them", host.site));
  }

  void read_feeds() {
    constexpr std::string_view kExample =
        R"({ match-a = { sources = "stadium", input = "rtp://127.0.0.1:5000" } })";
    const auto tables = top_.require("feeds", kExample);
    if (!tables) return;
    std::vector<std::string> sources;
    for (const PlannedHost& host : plan_.hosts) {
      if (host.role == Role::kSource) sources.push_back(host.name);
    }
    for (const Setting& table : named_entries(*tables, R"({ sources = "stadium" })")) {
      if (is_valid_name(table.key())) {
        plan_.feeds.emplace_back(table.key());
        feeds_[plan_.feeds.back()] = read_feed(table, sources);
      } else {
        table.complain(fmt::format("a feed's name has {}", kNameRule));
      }
    }
    if (plan_.feeds.empty() || plan_.feeds.size() > kMaxFeeds) {
      tables->reject(fmt::format("a table of 1 to {} feeds", kMaxFeeds));
    }
  }

  FeedTable read_feed(const Setting& table, const std::vector<std::string>& sources) {
    Section section(table);
    FeedTable feed{.line = line_of(table), .outputs = section.find("outputs", "")};
    if (const auto setting = section.require("sources", R"(["stadium", "stadium-spare"])")) {
      feed.sources = read_names(*setting, "source", sources);
      sources_are_known_ = sources_are_known_ && feed.sources.size() == setting->items().size();
    } else {
      sources_are_known_ = false;
    }
    if (const auto setting = section.find("rate", R"("8 Mbps")")) {
      if (const auto bps = read_bit_rate(*setting)) plan_.rates_bps.emplace(table.key(), *bps);
    }
    if (latency_) feed.for_sources.push_back(*latency_);
    for (const std::string_view key :
         {"input", "latency", "encoder_delay", "packet_size", "slate"}) {
      if (const auto setting = section.find(key, "")) feed.for_sources.push_back(*setting);
    }
    section.reject_unknown_keys(&top_);
    return feed;
  }

  /// An edge takes even the feeds that it has no right to, so that a new right needs no new file,
  /// unless the plan has very many.
  void choose_feeds(size_t index, const RightsIndex& rights) {
    PlannedHost& host = plan_.hosts[index];
    const auto takes = tables_[index].find("takes", R"(["match-a"])");
    if (host.role == Role::kEdge) {
      host.feeds = takes ? read_names(*takes, "feed", plan_.feeds) : plan_.feeds;
      if (!takes && host.feeds.size() > kMostFeedsListedUnasked) {
        std::erase_if(host.feeds, [&](const std::string& feed) {
          return !rights.allows(node_id(host.name), feed, std::nullopt);
        });
      }
      return;
    }
    if (takes) takes->complain("only an edge has this; remove it");
    std::ranges::copy_if(plan_.feeds, std::back_inserter(host.feeds), [&](const std::string& feed) {
      return contains(feeds_.at(feed).sources, host.name);
    });
    if (host.role == Role::kSource && host.feeds.empty() && !feeds_.empty() && sources_are_known_) {
      tables_[index].own.complain("no feed has it among its sources; add it to one, or remove it");
    }
  }

  /// A node's file has the keys of the feed that bears the plan's name at its top.
  [[nodiscard]] Draft::Key key_in(const std::string& feed, std::string_view key) const {
    if (feed == plan_.name) return {std::string(key)};
    return {"feeds", feed, std::string(key)};
  }

  void add_feeds(const PlannedHost& host, Draft& draft) const {
    const bool has_own = contains(host.role == Role::kRelay ? plan_.feeds : host.feeds, plan_.name);
    if (!has_own) draft.set({"feeds"}, toml::table{}, 0);
    for (const std::string& name : host.feeds) {
      const FeedTable& feed = feeds_.at(name);
      if (host.role == Role::kEdge) {
        draft.set(key_in(name, "outputs"), toml::array{}, feed.line);
        if (feed.outputs) draft.set(key_in(name, "outputs"), feed.outputs->node());
        continue;
      }
      if (name != plan_.name) draft.set({"feeds", name}, toml::table{}, feed.line);
      for (const Setting& setting : feed.for_sources) {
        draft.set(key_in(name, setting.key()), setting.node());
      }
      if (feed.sources.front() != host.name) {
        draft.set(key_in(name, "standby"), toml::value(true), feed.line);
      }
    }
  }

  void add_table(const PlannedHost& host, const Setting& table, bool is_own, Draft& draft) const {
    for (const Setting& setting : named_entries(table)) {
      const std::string key(setting.key());
      if (key == "takes" || key == "hours" || ((key == "address" || key == "public_key") && is_own))
        continue;
      if (key == "feeds") {
        for (const Setting& feed : named_entries(setting)) add_to_feed(host, feed, is_own, draft);
      } else if (is_set_for_each_feed(key)) {
        setting.complain(fmt::format("say which feed it is for, as in feeds.NAME.{}", key));
      } else if (!objection_to(key).empty()) {
        setting.complain(objection_to(key));
      } else {
        draft.set({key}, setting.node());
      }
    }
  }

  void add_to_feed(const PlannedHost& host, const Setting& table, bool is_own, Draft& draft) const {
    const std::string feed(table.key());
    if (!check_known(table, feed, "feed", plan_.feeds)) return;
    if (!contains(host.feeds, feed)) {
      if (is_own) table.complain(host.name + " neither publishes nor takes this feed");
      return;
    }
    for (const Setting& setting : named_entries(table)) {
      if (objection_to(setting.key()).empty()) {
        draft.set(key_in(feed, setting.key()), setting.node());
      } else {
        setting.complain(objection_to(setting.key()));
      }
    }
  }

  /// A host's file lists the set's own feed and then the others by name, so any other order has to
  /// be spelled out.
  void add_order(const PlannedHost& host, Draft& draft) const {
    std::vector<std::string> order = order_;
    if (host.role != Role::kRelay)
      std::erase_if(order, [&](const std::string& feed) { return !contains(host.feeds, feed); });
    const auto as_listed = [&](std::string_view feed) {
      return std::pair(feed != plan_.name, feed);
    };
    if (priority_ || !std::ranges::is_sorted(order, {}, as_listed))
      draft.set({"priority"}, to_array(order), priority_ ? line_of(*priority_) : 0);
  }

  /// A taker may call a hub of the broadcaster's own for a feed before anyone is granted that.
  [[nodiscard]] bool keeps_streams_ready(const PlannedHost& host) const {
    const auto calls_it = [&](const auto& taker) { return contains(taker.second.via, host.name); };
    const auto takers = static_cast<size_t>(std::ranges::count_if(plan_.takers, calls_it));
    return !host.public_key && takers > 0 && takers * host.feeds.size() <= kMostStreamsKeptReady;
  }

  /// An edge's file names only the feeds that the plan grants it, or that its own table names.
  void hide_others_feeds(size_t index, const RightsIndex& rights, std::vector<std::string> priority,
                         Draft& draft) {
    const PlannedHost& host = plan_.hosts[index];
    const HostTables& tables = tables_[index];
    std::vector<std::string> hidden = host.feeds;
    if (tables.find("takes", "") || keeps_streams_ready(host)) hidden.clear();
    std::erase_if(hidden, [&](const std::string& feed) {
      return feed == plan_.name || toml::node_view(tables.own.node())["feeds"][feed] ||
             rights.allows(node_id(host.name), feed, std::nullopt);
    });
    std::erase_if(priority, [&](const std::string& feed) { return !contains(host.feeds, feed); });
    if (!hidden.empty() && !plan_.seal) plan_.seal = random_seed();
    draft.seal_feeds(hidden, std::move(priority), plan_.seal.value_or(SecretSeed{}));
  }

  /// Rights may name these sites, and a host's outputs can be read in full only after the rights.
  void find_takers(size_t index) {
    PlannedHost& host = plan_.hosts[index];
    if (host.role != Role::kEdge) return;
    const auto note = [&host](const toml::node& output) {
      if (std::string site = site_named_by(output.value_or(std::string())); is_valid_name(site))
        host.takers.try_emplace(std::move(site));
    };
    for (const auto& [name, feed] : feeds_) {
      const toml::node* outputs = feed.outputs ? &feed.outputs->node() : nullptr;
      for (const auto& table : {tables_[index].shared, std::optional(tables_[index].own)}) {
        const toml::node* stated =
            table ? toml::node_view(table->node())["feeds"][name]["outputs"].node() : nullptr;
        if (stated != nullptr) outputs = stated;
      }
      if (outputs != nullptr) note(*outputs);
      if (outputs != nullptr && outputs->is_array()) {
        for (const toml::node& output : *outputs->as_array()) note(output);
      }
    }
  }

  void note_outputs(PlannedHost& host, const FeedConfig& feed, const RightsIndex& rights) {
    const std::string& name = feed.settings.name;
    for (const StreamUrl& url : feed.outputs) {
      host.lag = std::max(host.lag, url.shift());
      if (url.site.empty()) continue;
      host.takers[url.site].push_back(name);
      if (rights.allows(node_id(host.name), name, std::nullopt)) continue;
      plan_.warnings.push_back(
          fmt::format("{} cannot pass {} on to {}, as no [[rights]] give it that feed", host.name,
                      name, url.site));
    }
  }

  /// Servers' files are written before the edges'.
  void add_tcp_joins(std::vector<std::string>& joins, size_t line, Draft& draft) const {
    std::vector<std::string> targets;
    for (const std::string& server : joins) {
      if (const auto port = tcp_ports_.find(server); port != tcp_ports_.end())
        targets.push_back(fmt::format("{}/{}", server, port->second));
    }
    // An edge may join none of the few servers that take TCP.
    for (const auto& [server, port] : tcp_ports_) {
      if (targets.size() >= 2 || contains(joins, server)) continue;
      joins.push_back(server);
      targets.push_back(fmt::format("{}/{}", server, port));
    }
    if (!targets.empty()) draft.set({"tcp_join"}, to_array(targets), line);
  }

  void add_joins(const PlannedHost& host, size_t line, Draft& draft) const {
    std::vector<std::string> joins;
    for (const HostPort& place : choose_joins(host, plan_.hosts))
      joins.push_back(place.to_string());
    if (host.role == Role::kEdge) add_tcp_joins(joins, line, draft);
    if (!joins.empty()) draft.set({"join"}, to_array(joins), line);
  }

  static void note_demand(PlannedHost& host, Config config) {
    host.uplink_bps = config.node.uplink_bps;
    host.downlink_bps = config.node.downlink_bps;
    // The file gets its true stamp as it is written.
    config.planned_at = UtcTime::max();
    for (const FeedConfig& feed : config.feeds) {
      if (config.has_no_use_for(feed)) host.unused_feeds.push_back(feed.settings.name);
    }
  }

  void write_file(size_t index, const RightsIndex& rights) {
    PlannedHost& host = plan_.hosts[index];
    const HostTables& tables = tables_[index];
    const size_t line = line_of(tables.own);
    Draft draft;
    add_joins(host, line, draft);
    if (host.role != Role::kEdge) {
      draft.set({"listen"}, toml::value(fmt::format(":{}", host.addresses.front().port)), line);
    }
    if (keep_records_) draft.set({"keep_records"}, keep_records_->node());
    add_order(host, draft);
    add_feeds(host, draft);
    if (tables.shared) add_table(host, *tables.shared, false, draft);
    add_table(host, tables.own, true, draft);
    takers_.add_to(draft, host, plan_, rights);
    draft.insert_secrets(document_);

    const Authority stand_in{.feed = plan_.name};
    const bool publishes = host.role == Role::kSource && !host.feeds.empty();
    const Config config =
        draft.check(publishes ? stand_in.admit_source(host.name, host.feeds, {}, {}, {})
                              : stand_in.admit(host.name, host.role, {}, {}, {}),
                    document_, line);
    if (host.role == Role::kEdge) hide_others_feeds(index, rights, config.priority, draft);
    host.text = draft.text();
    host.ports = ports_of(config);
    if (config.tcp_listen && !host.addresses.empty())
      tcp_ports_[host.addresses.front().to_string()] = config.tcp_listen->port;
    note_demand(host, config);
    FeedConfig channel;
    channel.outputs = config.channel.outputs;
    note_outputs(host, channel, rights);
    if (!config.channel.feed.empty() && !contains(plan_.feeds, config.channel.feed))
      document_.complain(line, "channel.feed: the plan has no feed " + config.channel.feed);
    for (const FeedConfig& feed : config.feeds) {
      note_outputs(host, feed, rights);
      if (!feed.slate.empty()) host.slates.push_back(feed.settings.name);
      for (const auto* urls : {&feed.inputs, &feed.outputs}) {
        for (const StreamUrl& url : *urls) {
          const std::string warning = url.name + ": " + url.caution;
          if (!url.caution.empty() && !contains(plan_.warnings, warning)) {
            plan_.warnings.push_back(warning);
          }
        }
      }
    }
    PlanTakers::note_served(config, host, plan_);
  }

  Document& document_;
  Section top_;
  Plan plan_;
  /// One for each of the plan's hosts.
  std::vector<HostTables> tables_;
  PlanTakers takers_;
  std::map<std::string, FeedTable> feeds_;
  std::map<HostPort, std::string> servers_;
  /// By the first address of each server that has a `tcp_listen`.
  std::map<std::string, std::uint16_t> tcp_ports_;
  std::map<PublicKey, std::string> key_owners_;
  std::optional<Setting> latency_;
  std::optional<Setting> priority_;
  std::optional<Setting> keep_records_;
  /// Every feed, in the order in which they get a short line.
  std::vector<std::string> order_;
  /// False if a feed's list of sources has a mistake, which may be why a source seems idle.
  bool sources_are_known_ = true;
};

}  // namespace

Plan read_plan(Document& document, const Rights& running, bool was_in_force) {
  return PlanReader(document).read(running, was_in_force);
}

}  // namespace lockstep
