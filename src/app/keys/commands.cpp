#include "app/keys/commands.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <set>

#include "app/keys/admissions.h"
#include "app/keys/key_dates.h"
#include "app/keys/key_file.h"
#include "app/keys/own_secret.h"
#include "app/keys/server_list.h"
#include "os/net/os_clock.h"

namespace lockstep {
namespace {

namespace fs = std::filesystem;

struct Arguments {
  std::string admitting_key;
  std::string name;
  std::string role;
  std::string out;
  std::string keep;
  std::string public_key;
  double days = 365;
  bool replace = false;
  bool is_host = false;
  std::vector<std::string> feeds;
  std::vector<std::string> files;

  [[nodiscard]] std::string out_or(std::string_view suffix) const {
    return out.empty() ? name + std::string(suffix) : out;
  }
};

std::string fingerprint(const PublicKey& key) {
  return fmt::format("{:02x}", fmt::join(ByteView(digest_of(key)).first(8), ""));
}

void make_feed(const Arguments& arguments) {
  const std::string file = arguments.out_or(".admitting-key");
  save_authority(file, {arguments.name, random_seed()}, IfExists::kRefuse);
  fmt::print(
      "Wrote {0}, which admits nodes to the feed {1}. Keep it off the nodes, and keep a "
      "copy.\nNext: lockstep keys admit {0} source|relay|edge NAME\n",
      file, arguments.name);
}

void make_secret(const Arguments& arguments) {
  const fs::path file = arguments.out.empty() ? "node.secret" : arguments.out;
  const bool is_new = !exists(file);
  if (is_new) save_secret(file, random_seed());
  const std::string text = public_text(PublicHalf::of(load_secret(file)));
  fmt::print(stderr, "{} {}, which stays on this host. Send this line to whoever admits it:\n",
             is_new ? "Wrote" : "Kept", file.string());
  fmt::print("public_key = \"{}\"\n", text);
}

Credentials load_key_of(const fs::path& file, const Authority& authority, std::string_view name) {
  Credentials credentials = load_as_admitted(file);
  if (credentials.authority != SigningKey(authority.secret).public_key() ||
      credentials.certificate.name != name) {
    throw std::runtime_error(
        fmt::format("{} is not a key that this admitting key made for {}", file.string(), name));
  }
  return credentials;
}

Role role_named(std::string_view name) {
  if (name == to_string(Role::kSource)) return Role::kSource;
  return name == to_string(Role::kRelay) ? Role::kRelay : Role::kEdge;
}

/// The latest dates that the files beside the admitting key know for a name.
struct Known {
  UtcTime issued{};
  UtcTime revoked{};
};

Known known_of(const Arguments& arguments, const Authority& authority) {
  const KeyDates dates(arguments.admitting_key);
  Known known{dates.latest_key(arguments.name), dates.revoked_until(arguments.name)};
  if (const auto list = Admissions::load(Admissions::file_beside(arguments.admitting_key))) {
    const Certificate* key = list->find(arguments.name);
    if (key != nullptr) known.issued = std::max(known.issued, key->issued);
    known.revoked = std::max(known.revoked, list->revoked_until(arguments.name));
  }
  // Earlier releases kept no dates.
  for (const fs::path& folder : {fs::path(arguments.admitting_key).parent_path(), fs::path()}) {
    try {
      const fs::path file = folder / (arguments.name + ".key");
      known.issued =
          std::max(known.issued, load_key_of(file, authority, arguments.name).certificate.issued);
    } catch (const std::runtime_error&) {
      continue;
    }
  }
  return known;
}

/// The admitting key may lie on a disk that is only read.
void note_dates(const Arguments& arguments, const Known& known) {
  try {
    KeyDates(arguments.admitting_key).note(arguments.name, known.issued, known.revoked);
  } catch (const std::runtime_error& error) {
    fmt::print(
        "Warning: {}; so this machine's date must be right when {} is next admitted or revoked\n",
        error.what(), arguments.name);
  }
}

/// The key that the plan beside the admitting key has given that host, if it is still in its
/// folder.
std::optional<Credentials> planned_key_of(const Arguments& arguments) {
  const auto list = Admissions::load(Admissions::file_beside(arguments.admitting_key));
  const Certificate* planned = list ? list->find(arguments.name) : nullptr;
  const fs::path file =
      fs::path(arguments.admitting_key).replace_filename("hosts") / arguments.name / "node.key";
  if (planned == nullptr || !exists(file)) return std::nullopt;
  try {
    const Credentials key = load_as_admitted(file);
    if (lacks_secret(key)) return std::nullopt;
    return key.certificate.link_key == planned->link_key ? key : load_key_notes(file).former;
  } catch (const std::runtime_error&) {
    // A damaged key is a reason to replace it.
    return std::nullopt;
  }
}

void admit(const Arguments& arguments) {
  const Authority authority = load_authority(arguments.admitting_key);
  const std::string file = arguments.out_or(".key");
  const UtcTime now = utc_now();
  const Role role = role_named(arguments.role);
  if (role != Role::kSource && !arguments.feeds.empty()) {
    throw std::runtime_error(
        "only a source takes --feed; `lockstep grant` gives an edge its feeds");
  }
  std::optional<PublicHalf> half = parse_public_text(arguments.public_key);
  std::set<std::string> feeds(arguments.feeds.begin(), arguments.feeds.end());
  const Known known = known_of(arguments, authority);
  UtcTime issued = std::max({now, known.issued + 1ns, known.revoked + 1ns});
  if (fs::exists(file)) {
    const Credentials old = load_key_of(file, authority, arguments.name);
    if (!arguments.replace) {
      throw std::runtime_error(file + " exists already; add --replace to renew it");
    }
    issued = std::max(issued, old.certificate.issued + 1ns);
    if (!half && lacks_secret(old)) half = PublicHalf::of(old.certificate);
    if (feeds.empty() && old.certificate.role == Role::kSource) {
      std::ranges::copy(old.published_feeds(), std::inserter(feeds, feeds.end()));
    }
  }
  if (half && role == Role::kSource) {
    throw std::runtime_error("only an edge or a relay can make its own key");
  }
  if (feeds.empty()) feeds.insert(authority.feed);
  const UtcTime expires = now + from_seconds(arguments.days * 86400);
  const Credentials credentials =
      half ? admit_public_half(authority, arguments.name, role, *half, issued, expires)
      : role == Role::kSource
          ? authority.admit_source(arguments.name, std::vector(feeds.begin(), feeds.end()),
                                   random_seed(), issued, expires)
          : authority.admit(arguments.name, role, random_seed(), issued, expires);
  note_dates(arguments, {.issued = issued});
  save_credentials(file, credentials, arguments.replace ? IfExists::kReplace : IfExists::kRefuse,
                   {planned_key_of(arguments)});
  fmt::print("Wrote {}: {}\n", file, describe(credentials));
  try {
    for (const fs::path& other : list_server(arguments.admitting_key, credentials, file)) {
      fmt::print("{} now lists this server. If its host has a copy, replace that too.\n",
                 fs::proximate(other).string());
    }
  } catch (const std::runtime_error& error) {
    fmt::print("Warning: {}; so the sources' keys do not list this server\n", error.what());
  }
}

/// The plan names an operator as it would a node, but their key bears a mark.
std::string name_in_key(const Arguments& given, const Authority& authority) {
  if (given.is_host && is_operator(given.name))
    throw std::runtime_error("--host goes with a name that has no @");
  if (given.is_host || is_operator(given.name)) return given.name;
  const std::string marked = kOperatorMark + given.name;
  const Admissions list =
      Admissions::load(Admissions::file_beside(given.admitting_key)).value_or(Admissions{});
  const fs::path file =
      fs::path(given.admitting_key).replace_filename(given.name + ".operator-key");
  const bool is_operators = list.find(marked) != nullptr || exists(file);
  const bool is_hosts =
      list.find(given.name) != nullptr ||
      (!is_operators && KeyDates(given.admitting_key).latest_key(given.name) != UtcTime{});
  // A folder from a backup may lack an operator, whom a host's revocation would leave in power.
  if (const Known known = known_of(given, authority);
      !is_operators && given.keep.empty() && std::max(known.issued, known.revoked) == UtcTime{}) {
    throw std::runtime_error(fmt::format(
        "nothing was written, since this folder knows no key of {}. For an operator write {}, and "
        "for a host add --host",
        given.name, marked));
  }
  if (is_operators == is_hosts) {
    fmt::print("This is for the host {}. For {} operator, write {}.\n", given.name,
               is_operators ? "the" : "an", marked);
    return given.name;
  }
  return is_operators ? marked : given.name;
}

void revoke(const Arguments& given) {
  Arguments arguments = given;
  const Authority authority = load_authority(arguments.admitting_key);
  arguments.name = name_in_key(given, authority);
  const ControlRecord revocation =
      arguments.keep.empty()
          ? ControlRecord::revocation(authority, arguments.name,
                                      std::max(utc_now(), known_of(arguments, authority).issued))
          : ControlRecord::rotation(
                authority, load_key_of(arguments.keep, authority, arguments.name).certificate);
  const std::string file = given.out_or(".revocation");
  save_revocation(file, revocation);
  note_dates(arguments, {.revoked = revocation.version});
  fmt::print(
      "Wrote {0}: {1}\nIt takes effect once you run, beside any running source or relay: "
      "lockstep revoke NODE.toml {0}\n",
      file, describe(revocation));
}

std::string summary_of(const fs::path& file) {
  const FileKind kind = kind_of(file);
  if (kind == FileKind::kRevocation) return describe(load_revocation(file));
  if (kind == FileKind::kRevocations) {
    std::string listing = "revocations:";
    for (const ControlRecord& record : load_revocations(file)) listing += "\n" + describe(record);
    return listing;
  }
  if (kind == FileKind::kRights || kind == FileKind::kOldRights) {
    const FiledTable table = load_rights(file).read().value();
    std::string listing = table.rights().listing();
    listing.pop_back();
    return fmt::format("the rights signed {} by {}:\n{}", date_text(table.stamp.serial),
                       table.stamp.signed_by, listing);
  }
  if (kind == FileKind::kNodeSecret) {
    return "the secret of the public key " + public_text(PublicHalf::of(load_secret(file)));
  }
  if (kind == FileKind::kAdmittingKey) {
    const Authority authority = load_authority(file);
    return fmt::format("admitting key {} of the set {}",
                       fingerprint(SigningKey(authority.secret).public_key()), authority.feed);
  }
  const Credentials credentials = load_as_admitted(file);
  return fmt::format("{}{}; admitting key {}", describe(credentials),
                     credentials.certificate.expires < utc_now() ? " (EXPIRED)" : "",
                     fingerprint(credentials.authority));
}

void show(const Arguments& arguments) {
  for (const std::string& file : arguments.files) fmt::print("{}: {}\n", file, summary_of(file));
}

}  // namespace

void add_key_commands(CLI::App& app) {
  CLI::App* keys = app.add_subcommand("keys", "Make a feed's keys, and admit or revoke nodes");
  keys->require_subcommand(1);
  const auto arguments = std::make_shared<Arguments>();
  const auto add = [&](const char* name, const char* description, void (*run)(const Arguments&)) {
    return keys->add_subcommand(name, description)->callback([arguments, run] { run(*arguments); });
  };
  const auto add_name = [&](CLI::App* command, const char* label, const char* default_file) {
    command->add_option(label, arguments->name, std::string(kNameRule))
        ->required()
        ->check([may_be_marked = command->get_name() == "revoke"](const std::string& name) {
          const bool is_valid =
              is_valid_name(name.substr(may_be_marked && is_operator(name) ? 1 : 0));
          return is_valid ? "" : fmt::format("a name has {}", kNameRule);
        });
    command->add_option("-o,--out", arguments->out,
                        fmt::format("The file to write, by default {}{}", label, default_file));
  };
  const auto add_admitting_key = [&](CLI::App* command) {
    command->add_option("ADMITTING-KEY", arguments->admitting_key, "From `keys new`")->required();
  };

  add_name(add("new", "Make the key that admits a feed's nodes", make_feed), "FEED",
           ".admitting-key");

  add("make", "Make this host's own secret, and print the half to have admitted", make_secret)
      ->add_option("-o,--out", arguments->out,
                   "By default node.secret, for node.key. One that exists is kept");

  CLI::App* admitting = add("admit", "Make a node's key", admit);
  add_admitting_key(admitting);
  admitting->add_option("ROLE", arguments->role)
      ->required()
      ->check(CLI::IsMember({"source", "relay", "edge"}));
  add_name(admitting, "NAME", ".key");
  admitting->add_option("--days", arguments->days, "How long the key lasts")
      ->capture_default_str()
      ->check([](const std::string& text) {
        const double days = std::strtod(text.c_str(), nullptr);
        return days > 0 && days <= 3660 ? "" : "give a number above 0 and at most 3660";
      });
  admitting
      ->add_option("--feed", arguments->feeds,
                   "A feed that this source may publish; repeat it for more. By default those of "
                   "the key that it replaces, or the set's own")
      ->allow_extra_args(false)
      ->check([](const std::string& name) {
        return is_valid_name(name) ? "" : fmt::format("a name has {}", kNameRule);
      });
  admitting->add_option("--public-key", arguments->public_key, "From `keys make`, run on that node")
      ->check([](const std::string& text) {
        return parse_public_text(text) ? "" : fmt::format("it must be {}", kPublicTextRule);
      });
  admitting->add_flag("--replace", arguments->replace, "Overwrite the node's present key file");

  CLI::App* revoking = add("revoke", "Sign a file that shuts a node's keys out", revoke);
  add_admitting_key(revoking);
  add_name(revoking, "NAME", ".revocation");
  revoking->add_option("--keep", arguments->keep, "The node's new key: revoke only older ones");
  revoking->add_flag("--host", arguments->is_host,
                     "It is a host's name, though this folder may know no key of it");

  add("show", "Say what key files hold, without their secrets", show)
      ->add_option("FILE", arguments->files)
      ->required();
}

}  // namespace lockstep
