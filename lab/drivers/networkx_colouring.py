"""Counts the colourings of a graph."""
import networkx as nx
import allback

@allback.task
def colour(cx, chosen):
    if len(chosen) == len(GRAPH):
        return cx.add("colourings")
    for it in {0, 1, 2} - {chosen[n] for n in nx.neighbors(GRAPH, len(chosen)) if n < len(chosen)}:
        cx.spawn(colour, [*chosen, it])

if __name__ == "__main__":
    GRAPH = nx.petersen_graph()
    assert max(nx.greedy_color(GRAPH).values()) >= 2
    assert allback.Client().run(colour, []).counters["colourings"] == 120
