#include "judge/files/history.h"

#include <tuple>

#include "judge/files/names.h"

namespace tenure::judge {

std::string_view name_of(Why why) { return word_for(why); }
std::string_view name_of(Outcome outcome) { return word_for(outcome); }

void History::add(Record record) {
  auto lists = std::tie(starts, joins, resumptions, downs, results, endings, writes, faults, skips,
                        io, skews);
  std::visit(
      [&]<typename Kind>(Kind& each) {
        if constexpr (std::is_same_v<Kind, EndRecord>) {
          end = each;
        } else {
          std::get<std::vector<Kind>&>(lists).push_back(std::move(each));
        }
      },
      record);
}

}  // namespace tenure::judge
