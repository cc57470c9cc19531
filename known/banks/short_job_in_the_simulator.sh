# A job of five short tasks waits over 5 s for the only slot, which 17 older jobs share, and whose worker crashes and restarts.
# A seed's run changes with the code, so it proves nothing if this one passes.
said=$("$SIM" --hostile --seed "${SEED:-9118989}" 2>&1) && exit 0
grep "an honest job was not done within" <<<"$said" && exit 1
exit 2
