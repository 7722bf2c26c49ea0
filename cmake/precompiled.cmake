# Most of a file's compile time goes into its headers, so the larger targets parse theirs once.
# Each file must still include what it uses: clang-tidy and the packages' build do without these.
set(standard
  <algorithm> <array> <chrono> <coroutine> <deque> <filesystem> <fstream> <functional> <map>
  <memory> <optional> <set> <span> <sstream> <string> <thread> <unordered_map> <variant> <vector>)
set(asio <asio/io_context.hpp> <asio/post.hpp> <asio/steady_timer.hpp>)
set(gmock <gmock/gmock.h>)
set(json <nlohmann/json.hpp>)
set(result <fmt/format.h> <base/result.h>)

function(precompile)
  cmake_parse_arguments(arg "" "" "HEADERS;FOR" ${ARGN})
  foreach(target IN LISTS arg_FOR)
    target_precompile_headers(${target} PRIVATE ${standard} ${arg_HEADERS})
  endforeach()
endfunction()

precompile(HEADERS <protocol/roster/roster.h> <protocol/roster/renewals.h> FOR protocol)
precompile(HEADERS <sim/world/clients.h> FOR sim)
precompile(HEADERS ${gmock} <sim/stories/stage.h> FOR story_test open_bug_test)
precompile(HEADERS ${gmock} <sim/world/clients.h> FOR sim_test)
precompile(HEADERS ${gmock} ${result}
  FOR clients_test disk_test judge_test lab_test protocol_test watchdog_test)
precompile(HEADERS ${gmock} ${result} ${asio} FOR platform_test)
precompile(HEADERS ${result} ${asio} FOR tenure-lab-client watchdog)
precompile(HEADERS ${result} ${asio} <protocol/node.h> FOR tenured)
precompile(HEADERS ${result} ${asio} ${json} FOR disk_server tenure-lab)
precompile(HEADERS ${result} ${json} FOR inspection judge tenure)
precompile(HEADERS ${result} FOR clients doctor guests libtenure platform)

# It has an `Answer` of its own.
set_source_files_properties(src/protocol/requests/refusal.cc TARGET_DIRECTORY protocol
  PROPERTIES SKIP_PRECOMPILE_HEADERS ON)
