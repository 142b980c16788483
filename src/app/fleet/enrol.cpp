#include "app/fleet/enrol.h"

#include <fmt/format.h>
#include <poll.h>
#include <pwd.h>

#include "app/config/config.h"
#include "app/keys/key_file.h"
#include "app/keys/own_secret.h"
#include "core/enrol/applicant.h"
#include "os/net/os_clock.h"
#include "os/net/udp_receiver.h"
#include "os/net/udp_sender.h"

namespace lockstep {
namespace {

namespace fs = std::filesystem;

constexpr const char* kPackagesFolder = "/etc/lockstep";
constexpr int kLookEveryMs = 20;

HostFolder fetch(std::span<const Address> server, const EnrolmentCode& code,
                 const SecretSeed& secret) {
  UdpSocket socket{Address{}};
  UdpReceiver receiver(socket);
  UdpSender sender(socket);
  for (Applicant applicant(code, secret, local_now());;) {
    while (const ReceivedDatagram* datagram = receiver.next())
      applicant.handle_datagram(local_now(), datagram->bytes);
    if (applicant.folder()) return *applicant.folder();
    if (const std::string_view why = applicant.failure(local_now()); !why.empty())
      throw std::runtime_error(fmt::format("not enrolled: {}", why));
    for (const Bytes& question : applicant.take_questions(local_now())) {
      for (const Address& address : server)
        std::ranges::copy(question, sender.add(address, question.size()).begin());
    }
    sender.flush();
    pollfd readable{.fd = socket.descriptor(), .events = POLLIN};
    poll(&readable, 1, kLookEveryMs);
  }
}

void give_to_service(const fs::path& file) {
  const passwd* user = getpwnam("lockstep");  // NOLINT(concurrency-mt-unsafe): one thread runs.
  if (user != nullptr && geteuid() == 0)
    checked(chown(file.c_str(), user->pw_uid, user->pw_gid), "cannot hand over " + file.string());
}

}  // namespace

void enrol(const std::string& server, const std::string& code, fs::path folder) {
  const std::optional<HostPort> place = HostPort::parse(server);
  if (!place || place->host.empty() || place->port == 0)
    throw std::runtime_error("name a source or relay first, as HOST:PORT");
  const std::optional<EnrolmentCode> parsed = EnrolmentCode::parse(code);
  if (!parsed) throw std::runtime_error("a code has eight groups of four, of 0 to 9 and a to f");
  if (folder.empty()) folder = fs::is_directory(kPackagesFolder) ? kPackagesFolder : ".";
  const fs::path settings = folder / "node.toml";
  const fs::path key = folder / "node.key";
  const fs::path secret = secret_file_beside(key);
  // An earlier run leaves a key only beside its secret, and writes the settings last.
  if (exists(settings) || (exists(key) && !exists(secret))) {
    throw std::runtime_error(fmt::format(
        "{} holds a node already, and the code is unused. Move its files away, or name another "
        "folder with --out",
        folder.string()));
  }
  const std::vector<Address> addresses = resolve(*place);
  fs::create_directories(folder);
  // The code is spent on this secret, so that is on the disk before it is named.
  if (!exists(secret)) save_secret(secret, random_seed());
  const HostFolder files = fetch(addresses, *parsed, load_secret(secret));
  if (text_or_nothing(key) != files.key) write_whole(key, files.key, IfExists::kRefuse);
  write_whole(settings, files.settings, IfExists::kRefuse);
  const bool is_packaged = fs::exists(kPackagesFolder) && equivalent(folder, kPackagesFolder);
  if (is_packaged) std::ranges::for_each(std::array{secret, key, settings}, give_to_service);
  const Certificate own = load_credentials(key).certificate;
  fmt::print("This host is {} of the set {}. Start it with: {}\n", own.name, own.feed,
             is_packaged ? "systemctl enable --now lockstep" : "lockstep run " + settings.string());
}

}  // namespace lockstep
