#include "daemon/restart/kept_routes.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <sstream>

#include "platform/alarm.h"
#include "platform/io_threads.h"

namespace tenure {
namespace {

constexpr Duration kPatienceWithNames = 3s;

struct Search {
  std::string kept_address;
  Route kept;
  std::optional<Result<Route>> found;
};

Search search_from(Notebook::Note note) {
  Search search;
  std::string route;
  note.get(search.kept_address, route);
  std::istringstream targets(route);
  for (std::string target; std::getline(targets, target, '\0');) search.kept.push_back(target);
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

Result<std::vector<Route>> find_and_keep_routes(EventLoop& loop,
                                                const std::vector<std::string>& addresses,
                                                Notebook& notebook, bool reloaded) {
  Notebook::Notes notes = notebook.inherited(Notebook::Kind::kRoute);
  std::vector<Search> searches;
  for (const std::string& address : addresses) {
    Search& search = searches.emplace_back(search_from(notes[std::to_string(searches.size())]));
    if (!reloaded && !search.kept.empty() && search.kept_address == address)
      search.found = search.kept;
  }
  look_up(loop, addresses, searches);

  std::vector<Route> routes;
  for (const Search& search : searches) {
    const std::string& address = addresses[routes.size()];
    const Result<Route> found = search.found.value_or(failure("no answer for {}", address));
    if (!found && search.kept.empty()) return failure("{}", found.error());
    if (!found) {
      loop.scheduler().log(LogLevel::kWarning, "keeping {} until a reload: {}", search.kept.front(),
                           found.error());
    }
    const std::string key = std::to_string(routes.size());
    const Route& route = routes.emplace_back(found.value_or(search.kept));
    notebook.put(Notebook::Kind::kRoute, key, address,
                 fmt::to_string(fmt::join(route, std::string_view("\0", 1))));
  }
  notebook.commit();
  return routes;
}

}  // namespace tenure
