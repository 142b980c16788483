#!/usr/bin/env python3
"""Oslo has the final and Rome the replay, which follows it on the same feed. The final is extended up to the replay, and then into it, by the command and the API.
A plan then moves the replay into that extra time, and another grants the final to Rome.
Right outcome: whatever makes the two overlap is refused unless it is forced, and names both matches and both sites. Answers give the end that is in force."""
import time

from tests.rig.case import verdict
from tests.rig.loopback import api
from tests.rig.loopback.desk import KEY, await_start, date, deploy, done, file, run_in_one_line, start, write

NOW = int(time.time())


def plan(replay_at: int, more: str = "") -> str:
    matches = (f'[matches]\nfinal = {{ feeds = ["north"], from = {date(NOW)}, until = {date(NOW + 3600)} }}\n'
               f'replay = {{ feeds = ["north"], from = {date(NOW + replay_at)}, until = {date(NOW + 9000)} }}\n')
    text = api.tournament()
    return text[:text.index("[matches]")] + matches + text[text.index("[sources]"):].replace('["semi"]', f'["replay"{more}]')


def require_refusal(is_refused: bool, said: str) -> None:
    api.require(is_refused and "oslo would get part of replay" in said and "rome would get part of final" in said, said)


def refused(*words: str) -> None:
    code, said = run_in_one_line(*words)
    require_refusal(code != 0, said)


deploy(plan(5400))
start("source", "east", "west")
await_start()
api.configure()
api.serve()
anna = api.token("anna", "operator")
done("extend", file("source"), "final", "30m")
refused("extend", file("source"), "final", "1m")
refused("extend", "127.0.0.1:7001", "final", "1m", "--key", KEY)
status, answer = api.call(anna, "extend", {"match": "final", "by": "1m"})
require_refusal(status == 409, answer.get("error", ""))
write(plan(4000))
refused("apply", "desk/cup.toml")
done("extend", file("source"), "final", "1m", "--force")
until = api.expect(200, anna, "extend", {"match": "final", "by": "1m", "force": True})["until"]
api.require(until == date(NOW + 5520).replace("Z", ".000Z"), until)
write(plan(5400, ', "final"'))
said = done("apply", "desk/cup.toml")
verdict(f"until {date(NOW + 5520).replace('T', ' ').replace('Z', ' UTC')} is granted to rome" in said, f"apply said {said!r}")
