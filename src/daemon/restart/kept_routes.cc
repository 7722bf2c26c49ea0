#include "daemon/restart/kept_routes.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <sstream>

#include "platform/alarm.h"
#include "platform/io_threads.h"
#include "protocol/types.h"

namespace tenure {
namespace {

constexpr Duration kPatienceWithNames = 3s;

struct Search {
  std::string kept_address;
  Route kept;
  Route former;
  std::optional<Result<Route>> found;
};

std::vector<std::string> split(const std::string& text, char separator) {
  std::vector<std::string> parts;
  std::istringstream rest(text);
  for (std::string part; std::getline(rest, part, separator);) parts.push_back(part);
  return parts;
}

std::string joined(const Route& route) {
  return fmt::to_string(fmt::join(route, std::string_view("\0", 1)));
}

std::string start_of_line(const std::string& address) {
  return fmt::format("route\t{}\t", address);
}

// Empty if the text has none.
Route route_in(const std::string& text, const std::string& address) {
  const std::string start = start_of_line(address);
  for (const std::string& line : split(text, '\n')) {
    if (line.starts_with(start)) return split(line.substr(start.size()), '\t');
  }
  return {};
}

Search search_from(Notebook::Note note) {
  Search search;
  std::string route;
  std::string former;
  note.get(search.kept_address, route, former);
  search.former = split(former, '\0');
  search.kept = split(route, '\0');
  return search;
}

// Only a search with nothing to fall back on is awaited for as long as it takes.
void look_up(EventLoop& loop, const std::vector<std::string>& addresses,
             std::vector<Search>& searches) {
  IoThreads threads(loop.io());
  for (size_t place = 0; place < addresses.size(); ++place) {
    if (searches[place].found) continue;
    threads.run(IoThreads::Turn::kFirst, [search = &searches[place], address = addresses[place]] {
      return [search, route = find_route(address)] { search->found = route; };
    });
  }
  bool late = false;
  Alarm patience(loop.io(), [&] { late = true; });
  patience.set(loop.now() + kPatienceWithNames);
  loop.run_until([&] {
    return std::ranges::all_of(searches, [&](const Search& search) {
      return search.found || (late && !search.kept.empty());
    });
  });
}

}  // namespace

std::string Routes::as_text() const {
  std::string text;
  for (size_t place = 0; place < addresses.size(); ++place) {
    if (targets[place] != Route{addresses[place]})
      text +=
          fmt::format("{}{}\n", start_of_line(addresses[place]), fmt::join(targets[place], "\t"));
  }
  return text;
}

void Routes::keep(size_t place, const std::string& address, const Route& route,
                  Notebook& notebook) {
  const std::string none(kNoDisk);
  const auto resize = [&](size_t size) {
    addresses.resize(size, none);
    targets.resize(size, {none});
    former.resize(size);
  };
  resize(std::max(addresses.size(), place + 1));
  addresses[place] = address;
  targets[place] = route;
  former[place].clear();
  while (addresses.back() == none) resize(addresses.size() - 1);
  notebook.put(Notebook::Kind::kRoute, std::to_string(place), address, joined(route),
               std::string());
}

Result<Routes> find_and_keep_routes(EventLoop& loop, const std::vector<std::string>& addresses,
                                    Notebook& notebook, const std::optional<std::string>& vetted) {
  Notebook::Notes notes = notebook.inherited(Notebook::Kind::kRoute);
  std::vector<Search> searches;
  for (const std::string& address : addresses) {
    Search& search = searches.emplace_back(search_from(notes[std::to_string(searches.size())]));
    if (vetted) {
      if (Route route = route_in(*vetted, address); !route.empty()) search.found = std::move(route);
    } else if (!search.kept.empty() && search.kept_address == address) {
      search.found = search.kept;
    }
  }
  look_up(loop, addresses, searches);

  Routes routes;
  for (size_t place = 0; place < addresses.size(); ++place) {
    const Search& search = searches[place];
    const Result<Route> found =
        search.found.value_or(failure("no answer for {}", addresses[place]));
    if (!found && search.kept.empty()) return failure("{}", found.error());
    if (!found) {
      loop.scheduler().log(LogLevel::kWarning, "keeping {} until a reload: {}", search.kept.front(),
                           found.error());
    }
    const std::string& address =
        routes.addresses.emplace_back(found ? addresses[place] : search.kept_address);
    const Route& route = routes.targets.emplace_back(found.value_or(search.kept));
    const Route& former =
        routes.former.emplace_back(route == search.kept ? search.former : search.kept);
    notebook.put(Notebook::Kind::kRoute, std::to_string(place), address, joined(route),
                 joined(former));
  }
  notebook.commit();
  return routes;
}

}  // namespace tenure
