#include "os/io/output_name.h"

#include <algorithm>

#include "core/base/random.h"
#include "os/io/own_name.h"

namespace lockstep {

OutputName OutputName::of(const StreamUrl& url, std::string name) {
  return {.name = std::move(name),
          .spelled = url.name,
          .stream = static_cast<std::uint16_t>(stable_hash(url.stream_id)),
          .interface = url.interface,
          .local_port = url.local_port,
          .shift = url.shift()};
}

std::vector<std::string> name_outputs(const std::vector<StreamUrl>& urls,
                                      const std::vector<OutputName>& former,
                                      std::vector<std::string> taken) {
  struct Pair {
    std::tuple<bool, bool, bool, bool> likeness;
    size_t index;
    const std::string* name;
  };
  std::vector<Pair> pairs;
  for (size_t index = 0; index < urls.size(); ++index) {
    const OutputName own = OutputName::of(urls[index], {});
    for (const OutputName& other : former) {
      if (other.spelled != own.spelled) continue;
      pairs.push_back({{own.stream == other.stream, own.interface == other.interface,
                        own.local_port == other.local_port, own.shift == other.shift},
                       index,
                       &other.name});
    }
  }
  std::ranges::stable_sort(pairs, std::greater{}, &Pair::likeness);
  std::vector<std::string> names(urls.size());
  for (const Pair& pair : pairs) {
    if (!names[pair.index].empty() || std::ranges::count(taken, *pair.name) > 0) continue;
    names[pair.index] = taken.emplace_back(*pair.name);
  }
  for (size_t index = 0; index < urls.size(); ++index) {
    if (!names[index].empty()) continue;
    names[index] = io::own_name(urls[index].name, taken);
    taken.push_back(names[index]);
  }
  return names;
}

}  // namespace lockstep
