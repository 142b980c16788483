#include "app/keys/server_list.h"

#include "app/keys/admissions.h"
#include "app/keys/key_file.h"

namespace lockstep {
namespace {

namespace fs = std::filesystem;

struct Listed {
  AdmittedServer server;
  /// From the admitting key's folder.
  std::string key_file;
  UtcTime issued{};

  static auto fields(auto& self) { return std::tie(self.server, self.key_file, self.issued); }
};

std::vector<Listed> load_list(const fs::path& file) {
  if (!exists(file)) return {};
  auto list = unpack<std::vector<Listed>>(read_wrapped(file, FileKind::kServers));
  if (!list) throw std::runtime_error(file.string() + " is damaged");
  return *std::move(list);
}

}  // namespace

std::vector<fs::path> list_server(fs::path admitting_key, const Credentials& key,
                                  const fs::path& file) {
  const fs::path list_file = absolute(admitting_key.replace_extension(".servers"));
  const fs::path folder = list_file.parent_path();
  const FileDescriptor lock = lock_folder(folder);
  const AdmittedServer own{key.certificate.role, key.certificate.name};
  std::vector<Listed> list = load_list(list_file);
  const auto is_own = [&](const Listed& one) { return one.server.name == own.name; };
  if (std::erase_if(list, is_own) == 0 && own.role == Role::kEdge) return {};
  if (own.role != Role::kEdge)
    list.push_back({own, fs::proximate(file, folder), key.certificate.issued});
  std::ranges::sort(list, {}, &Listed::server);
  write_wrapped(list_file, FileKind::kServers,
                "Keep it with the admitting key. It holds no secret.", pack(list),
                IfExists::kReplace);

  std::vector<AdmittedServer> servers;
  std::ranges::transform(list, std::back_inserter(servers), &Listed::server);
  std::vector<fs::path> changed;
  for (const Listed& one : list) {
    const fs::path path = folder / one.key_file;
    if (one.server.role != Role::kSource || !exists(path)) continue;
    const Credentials held = load_credentials(path);
    KeyNotes notes = load_key_notes(path);
    if (held.authority != key.authority || std::exchange(notes.servers, servers) == servers)
      continue;
    save_credentials(path, held, IfExists::kReplace, notes);
    if (!is_own(one)) changed.push_back(path);
  }
  return changed;
}

std::vector<KnownServer> servers_admitted_by(const fs::path& admitting_key,
                                             const PublicKey& authority) {
  std::vector<KnownServer> servers;
  const auto note = [&](const Certificate& key) {
    if (key.role != Role::kEdge) add_server(servers, {key.role, key.name, key.issued});
  };
  try {
    if (!exists(admitting_key)) return {};
    for (const Listed& one : load_list(fs::path(admitting_key).replace_extension(".servers")))
      add_server(servers, {one.server.role, one.server.name, one.issued});
    if (const auto planned = Admissions::load(Admissions::file_beside(admitting_key)))
      std::ranges::for_each(planned->hosts, note);
    for (const fs::path& file : fs::directory_iterator(absolute(admitting_key).parent_path())) {
      if (file.extension() != ".key" || kind_of(file) != FileKind::kNodeKey) continue;
      if (const Credentials key = load_credentials(file); key.authority == authority)
        note(key.certificate);
    }
  } catch (const std::runtime_error&) {
    // Part of the list would pass for the whole, and a server can do without it.
    return {};
  }
  std::ranges::sort(servers);
  return servers;
}

}  // namespace lockstep
